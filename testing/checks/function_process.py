#!/usr/bin/env python3
"""The functions' JVM keeps the node's options private, outlasts a pause, and starts again once its jars have gone."""

import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from host_support import jar, jdk, scratch
from http_support import Findings, health, run, write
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
    subprocess.run([jdk() / "bin/jar", "cf", "lib/echo.jar", "Echo.class", "META-INF"], cwd=folder, check=True)
    os.environ["VARVE_CLASSPATH"] = str(folder / "lib/echo.jar")
    return folder / "bin/varve"


def children(pid: int) -> list[int]:
    return [int(one) for one in subprocess.run(["pgrep", "-P", str(pid)], capture_output=True).stdout.split()]


def check() -> None:
    found = Findings()
    with scratch() as folder, cluster("--storage", 1, "--transactors", 1, "--peers", 1) as running:
        peer, release = running.peers()[0], folder / "release"
        cli("down", "--dir", running.folder, "transactor-1")
        command = install(release)
        (folder / "tmp").mkdir()
        options = f"{os.environ.get('VARVE_JAVA_OPTS', '')} -Djava.io.tmpdir={folder}/tmp @{release}/private.options"
        start = [command, "start", "--dir", running.folder, "transactor-1"]
        subprocess.run(start, env=os.environ | {"VARVE_JAVA_OPTS": options}, check=True)
        reply = write(peer, CALL)
        found.control(reply.status == 200, "the function sees the option", reply)
        node = int((running.folder / "run/transactor-1.pid").read_text())
        [worker] = children(node)
        shown = Path(f"/proc/{worker}/cmdline").read_text()
        found.expect("sesame" not in shown, "its command line does not", len(shown))

        with frozen(worker):
            with frozen(node):
                time.sleep(6)
            time.sleep(0.5)
        time.sleep(2)
        found.expect(Path(f"/proc/{worker}").exists(), "it outlasts a pause of the machine", worker)

        def call_after_kill(patience_s: float):
            for pid in children(node):
                os.kill(pid, signal.SIGKILL)
            return write(peer, CALL, patience_s)

        moved = release.rename(folder / "moved")
        reply = call_after_kill(30)
        found.expect(reply.status == 200, "it starts again once its folder has moved", reply)
        shutil.rmtree(moved)
        reply = call_after_kill(30)
        found.expect(reply.status == 200, "and once that is deleted", reply)

        shutil.rmtree(folder / "tmp")
        reply = call_after_kill(5)
        status = health(running.nodes("transactor")[0]["url"])
        found.expect(status == 503, "health fails when it cannot start", f"{status}, after {reply}")
    found.finish("the functions' process was hidden, paused, moved and deleted")


if __name__ == "__main__":
    run(check)
