#!/usr/bin/env python3
"""A lone member that loses power during `member replace` keeps the database.

Its disk is slow: it stalls for 300 ms at a time. Once the newcomer has heard of the change, the member is killed,
and started again on all that it had written. With `--control`, that happens once the change is over.
"""

import os
import shutil
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from http_support import Findings, run, seconds_until, write
from storage_support import Nodes, alive, enter_own_mounts, note, said
from varve import attribute, cluster
from zones_support import commits, hung, own_disk, within

SIGN = "log_voting" if "--control" in sys.argv else "log_member"


def main() -> None:
    enter_own_mounts()
    found = Findings()
    with (
        cluster("--storage", 1, "--peers", 1, "--transactors", 1) as running,
        Nodes(running) as nodes,
        ThreadPoolExecutor() as pool,
        own_disk(nodes, "storage-1") as disk,
    ):
        (peer,), image = running.peers(), running.folder / "log.image"
        write(peer, [attribute("doc/n", "long")])
        note(f"acknowledged t = {write(peer, [{'doc/n': 7}]).body['t']}")

        pid = nodes.pid("storage-1")

        def stall() -> bool:
            with hung(disk):
                time.sleep(0.3)
                if "storage-2" not in nodes.known or nodes.metric("storage-2", SIGN) != 1:
                    return False
                shutil.copytree(disk / "log", image)
                os.kill(pid, signal.SIGKILL)
                return True

        pool.submit(within, nodes, 80, "member", "replace", "storage-1")
        pool.submit(seconds_until, lambda: nodes.refresh() or "storage-2" in nodes.known, 60)
        found.control(seconds_until(stall, 80, 0.001) is not None, "the change begins")
        seconds_until(lambda: not alive(pid), 20)
        # A power cut also ends the one write that was waiting for the disk.
        shutil.rmtree(disk / "log")
        shutil.copytree(image, disk / "log")
        note(said(within(nodes, 20, "start", "storage-1")))
        if not found.expect(commits(peer, 20), "writes resume", [file.name for file in (disk / "log").iterdir()]):
            print(
                *nodes.log("storage-1").splitlines()[-5:],
                within(nodes, 15, "member", "list").stdout,
                sep="\n",
                flush=True,
            )
            note("recover: " + said(within(nodes, 30, "recover", "--without", "storage-2")))
    found.finish()


if __name__ == "__main__":
    run(main)
