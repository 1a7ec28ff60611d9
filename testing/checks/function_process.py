#!/usr/bin/env python3
"""The functions' JVM keeps the node's options private, outlasts a pause, and starts again from a moved folder."""

import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from host_support import jar, jdk, scratch
from http_support import Findings, run, write
from varve import cli, cluster, frozen

SOURCE = """
public final class Echo implements dev.varve.tx.TxFunction {
  public String name() { return "test/echo"; }

  public java.util.List<?> apply(dev.varve.db.Db before, java.util.List<?> arguments) {
    if (!arguments.getFirst().equals(System.getProperty("password"))) {
      throw new IllegalStateException(System.getProperty("password"));
    }
    return java.util.List.of();
  }
}
"""
PASSWORD = 'open "sesame" #\\1'
CALL = [["test/echo", PASSWORD]]


def install(folder: Path) -> Path:
    """Lays out a release with the function, and gives its command."""
    shutil.copytree("conf", folder / "conf")
    shutil.copytree("bin", folder / "bin")
    (folder / "lib").mkdir()
    shutil.copy(jar(), folder / "lib")
    (folder / "Echo.java").write_text(SOURCE)
    subprocess.run([jdk() / "bin/javac", "-proc:none", "-cp", jar(), folder / "Echo.java"], check=True)
    (folder / "META-INF/services").mkdir(parents=True)
    (folder / "META-INF/services/dev.varve.tx.TxFunction").write_text("Echo")
    (folder / "private.options").write_text("'-Dpassword={}'".format(PASSWORD.replace("\\", "\\\\")))
    os.environ["VARVE_CLASSPATH"] = str(folder)
    return folder / "bin/varve"


def child(pid: int) -> int:
    return int(subprocess.check_output(["pgrep", "-P", str(pid)]))


def check() -> None:
    found = Findings()
    with scratch() as folder, cluster("--storage", 1, "--transactors", 1, "--peers", 1) as running:
        peer, release = running.peers()[0], folder / "release"
        cli("down", "--dir", running.folder, "transactor-1")
        command = install(release)
        options = f"{os.environ.get('VARVE_JAVA_OPTS', '')} @{release}/private.options"
        start = [command, "start", "--dir", running.folder, "transactor-1"]
        subprocess.run(start, env=os.environ | {"VARVE_JAVA_OPTS": options}, check=True)
        reply = write(peer, CALL)
        found.control(reply.status == 200, "the function sees the option", reply)
        node = int((running.folder / "run/transactor-1.pid").read_text())
        worker = child(node)
        shown = Path(f"/proc/{worker}/cmdline").read_text()
        found.expect("sesame" not in shown, "its command line does not", len(shown))

        with frozen(worker):
            with frozen(node):
                time.sleep(6)
            time.sleep(0.5)
        time.sleep(2)
        found.expect(Path(f"/proc/{worker}").exists(), "it outlasts a pause of the machine", worker)

        write(peer, CALL)
        moved = release.rename(folder / "moved")
        os.kill(child(node), signal.SIGKILL)
        reply = write(peer, CALL)
        found.expect(reply.status == 200, "it starts again once its folder has moved", reply)

        write(peer, CALL, patience_s=20)
        shutil.rmtree(moved)
        subprocess.run(["pkill", "-KILL", "-P", str(node)], check=False)
        write(peer, CALL, patience_s=5)
        status = cli("status", "--dir", running.folder, "--json", check=False).stdout
        found.expect("functions does not start" in status, "health says so once the folder is deleted", len(status))
    found.finish("the functions' process was hidden, paused, moved and deleted")


if __name__ == "__main__":
    run(check)
