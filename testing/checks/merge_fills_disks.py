#!/usr/bin/env python3
"""A merge that has no room for its output does not stop writes that do have room.

Each storage node gets a small file system, in a mount namespace of the check's own. Three runs are
written, and the disks are then left with room for about two thirds of their merge. That is enough
for many minutes of the small writes that follow.
"""

import shutil
import subprocess
import sys
import time

from http_support import Findings, await_indexing, post, random_text, run, seconds_until, write
from storage_support import Nodes, enter_own_mounts, note, small_disks
from varve import attribute, cluster

STORES = ("storage-1", "storage-2", "storage-3")
INDEXERS = ("indexer-1", "indexer-2")
WATCH_S = int(sys.argv[1]) if len(sys.argv) > 1 else 60
LONGEST_STOP_S = 20
ROOM_MIB = 15


def main() -> None:
    findings = Findings()
    with cluster("--peers", 1, "--transactors", 1) as running, Nodes(running) as nodes, small_disks(nodes, STORES, 300):
        (peer,) = running.peers()
        first = running.folder / STORES[0]

        def add_run() -> None:
            reply = write(peer, [{"doc/text": random_text(100)} for _ in range(100_000)])
            indexed = seconds_until(
                lambda: any(nodes.metric(i, "indexer_indexed_t") == reply.body["t"] for i in INDEXERS), 40
            )
            findings.control(indexed is not None, "there is room to save and index a large transaction", reply)

        def resize(size: int) -> None:
            for name in STORES:
                subprocess.run(["mount", "-o", f"remount,size={size}", running.folder / name], check=True)

        write(peer, [attribute("doc/text", "string")])
        await_indexing(running)
        used = []
        for _ in range(2):
            add_run()
            await_indexing(running)
            used.append(shutil.disk_usage(first).used)
        resize(used[1] + (used[1] - used[0]) + (ROOM_MIB << 20))
        add_run()

        start = saved_at = noted_at = time.monotonic()
        longest, saved, last = 0.0, 0, None
        while time.monotonic() - start < WATCH_S:
            last = post(peer, "transact", data=[{"doc/text": random_text(1_000)}], timeoutMs=2_000)
            if last.status == 200:
                saved, saved_at = saved + 1, time.monotonic()
            longest = max(longest, time.monotonic() - saved_at)
            if time.monotonic() - noted_at > 15:
                noted_at = time.monotonic()
                note(f"{saved} small writes saved, {shutil.disk_usage(first).free >> 10} KiB free, last: {last.status}")
            time.sleep(0.1)
        findings.expect(longest < LONGEST_STOP_S, "small writes go on", f"none for {longest:.0f} s; {last}")
        resize(300 << 20)
        findings.control(write(peer, [{"doc/text": "x"}]).status == 200, "with larger disks, writes are saved")
    findings.finish(
        f"writes stopped for {longest:.0f} of {WATCH_S} s; {saved} kB were written, into {ROOM_MIB} MiB of room"
    )


if __name__ == "__main__":
    enter_own_mounts()
    run(main)
