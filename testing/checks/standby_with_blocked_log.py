#!/usr/bin/env python3
"""A standby whose standard error is blocked, as on a hung disk, takes over, or else `can-lose` does not count on it.

transactor-2 logs to a pipe. In the trial that pipe is full. In the control it has room.
"""

import contextlib
import os
import subprocess
import time

from http_support import Findings, run, seconds_until, write
from storage_support import Nodes, note, said
from varve import attribute, cluster
from zones_support import commits, within


def check() -> None:
    found = Findings()
    with cluster("--peers", 1) as running, Nodes(running) as nodes:
        (peer,) = running.peers()
        write(peer, [attribute("doc/n", "long")])
        nodes.varve("down", "transactor-2")
        for blocked, judge in (False, found.control), (True, found.expect):
            found.control(commits(peer, 30), "transactor-1 writes")
            out, into = os.pipe()
            line = ["bin/varve", "transactor", "--dir", running.folder, "--name", "transactor-2"]
            standby = subprocess.Popen(line, stdout=into, stderr=into)
            try:
                warm = seconds_until(lambda: nodes.metric("transactor-2", "transactor_warm") == 1, 60)
                found.control(warm is not None, "the standby is warm")
                time.sleep(3)
                if blocked:
                    filler = os.open(f"/proc/self/fd/{into}", os.O_WRONLY | os.O_NONBLOCK)
                    with contextlib.suppress(BlockingIOError):
                        while True:
                            os.write(filler, b"\n")
                asked = within(nodes, 60, "can-lose", "transactor-1")
                note(said(asked))
                nodes.kill("transactor-1")
                saved = commits(peer, 30)
                what = f"writes go on, or can-lose said no, with the standby's log {'blocked' if blocked else 'free'}"
                judge(saved or (blocked and asked.returncode == 1), what, nodes.health("transactor-2"))
                os.read(out, 1 << 20)
                found.control(commits(peer, 30), "writes go on once its log is read")
            finally:
                standby.kill()
                standby.wait()
            if not blocked:
                nodes.start("transactor-1")
    found.finish()


if __name__ == "__main__":
    run(check)
