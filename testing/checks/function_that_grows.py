#!/usr/bin/env python3
"""A function that fills its heap bit by bit is refused for good, and plain writes do not wait for it.

One transaction with such a function is sent as the manual says, beside clients of a sound function and of plain writes.
The control is the same function with a list that ends. With the argument "alone", nobody calls the sound function."""

import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from host_support import jar, jdk, scratch
from http_support import Findings, run, write
from varve import cluster

SOURCE = """
public final class %s implements dev.varve.tx.TxFunction {
  public String name() { return "test/" + getClass().getName().toLowerCase(); }

  public java.util.List<?> apply(dev.varve.db.Db before, java.util.List<?> arguments) {
    var all = new java.util.ArrayList<Object>();
    for (long i = 0; i != ((Number) arguments.getFirst()).longValue(); i++) {
      all.add(java.util.Map.of("db/doc", "n" + i));
    }
    return all;
  }
}
"""
NAMES = ["Sound", "Grow"]
PLAIN, SOUND = [{"db/doc": "plain"}], [["test/sound", 1]]


def watch(peer, count: int, others: list):
    """Gives the last reply to a call that lists so many things, and the longest wait of a plain write beside it."""
    going = True

    def client(data) -> float:
        longest = 0.0
        while going:
            start = time.monotonic()
            write(peer, data)
            longest = max(longest, time.monotonic() - start)
            time.sleep(0.02)
        return longest

    with ThreadPoolExecutor(8) as pool:
        clients = [pool.submit(client, data) for data in [PLAIN, *others]]
        start = time.monotonic()
        reply = write(peer, [["test/grow", count]], patience_s=80)
        took = time.monotonic() - start
        time.sleep(max(0, 8 - took))
        going = False
    plain_s, *sound = [one.result() for one in clients]
    print(
        f"       after {took:.0f} s: {reply}; longest plain write {plain_s:.1f} s, sound call {max(sound, default=0):.1f} s"
    )
    return reply, plain_s


def check() -> None:
    found = Findings()
    others = [] if sys.argv[1:] == ["alone"] else [SOUND] * 4
    with scratch() as folder:
        for name in NAMES:
            (folder / f"{name}.java").write_text(SOURCE % name)
        subprocess.run([jdk() / "bin/javac", "-proc:none", "-cp", jar(), *folder.glob("*.java")], check=True)
        (folder / "META-INF/services").mkdir(parents=True)
        (folder / "META-INF/services/dev.varve.tx.TxFunction").write_text("\n".join(NAMES))
        os.environ["VARVE_CLASSPATH"] = str(folder)
        with cluster("--storage", 1, "--transactors", 1, "--peers", 1) as running:
            peer = running.peers()[0]
            write(peer, SOUND)
            reply, plain_s = watch(peer, 100, others)
            found.control(reply.status == 200 and plain_s < 5, "a list that ends is saved, and holds nobody up", reply)
            reply, plain_s = watch(peer, -1, others)
            found.expect(reply.code == "too-large", "an endless list is too-large within 80 s", reply)
            found.expect(plain_s < 5, "plain writes go on", f"{plain_s:.0f} s")
    found.finish(f"the call ended as {reply.code}, and a plain write waited {plain_s:.0f} s")


if __name__ == "__main__":
    run(check)
