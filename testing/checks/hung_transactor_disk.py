#!/usr/bin/env python3
"""Writes go on while the writer's own disk hangs, since its files are only a cache and a standby is ready.

Each transactor's data directory is a small ext4 file system, in a mount namespace of the check's own.
The writer's is frozen, so writes to it wait. The log, the indexers and the standby are sound.
The control sends the same load first, with no disk frozen. Settings are the defaults.
"""

import contextlib
import itertools
import subprocess
from collections.abc import Iterator
from pathlib import Path

from http_support import Findings, many, post, run, seconds_until, write
from storage_support import Nodes, enter_own_mounts, note
from varve import attribute, cluster

TRANSACTORS = ("transactor-1", "transactor-2")
SCHEMA = [attribute("claim/number", "long", unique="identity"), many("claim/codes", "long", unique="value")]
SCHEMA += [attribute("note/body", "string")]
CODES, BATCHES, NOTES, NOTE_LENGTH = 60_000, 30, 2000, 1000
NOTE_BATCHES = 120
PATIENCE_S = 40
serial = itertools.count()


@contextlib.contextmanager
def own_disks(nodes: Nodes) -> Iterator[None]:
    nodes.varve("down")
    try:
        for name in TRANSACTORS:
            image = nodes.folder / f"{name}.img"
            (nodes.folder / name).mkdir(exist_ok=True)
            subprocess.run(["truncate", "-s", "1G", image], check=True)
            subprocess.run(["mkfs.ext4", "-q", image], check=True)
            subprocess.run(["mount", "-o", "loop", image, nodes.folder / name], check=True)
        nodes.varve("up")
        nodes.refresh()
        yield
    finally:
        nodes.varve("down", check=False)
        for name in TRANSACTORS:
            subprocess.run(["umount", "--lazy", nodes.folder / name], capture_output=True)


@contextlib.contextmanager
def hung(folder: Path) -> Iterator[None]:
    subprocess.run(["fsfreeze", "--freeze", folder], check=True)
    try:
        yield
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", folder], check=True)


def load(peer) -> str | None:
    """Sends unique values, and then notes. Says what a write was last told, if it is not saved in time."""
    for batch in range(BATCHES + NOTE_BATCHES):
        number = next(serial)
        if batch < BATCHES:
            data = [{"claim/number": number, "claim/codes": list(range(number * CODES, (number + 1) * CODES))}]
        else:
            data = [{"note/body": f"{number}.{i} ".ljust(NOTE_LENGTH, "x")} for i in range(NOTES)]
        if (reply := write(peer, data, PATIENCE_S)).status != 200:
            return f"batch {batch}: {reply}"
    return None


def check() -> None:
    found = Findings()
    with cluster("--peers", 1) as running, Nodes(running) as nodes, own_disks(nodes):
        peer = running.peers()[0]
        write(peer, SCHEMA)
        refused = load(peer)
        found.control(refused is None, "with sound disks the load is saved", refused)
        writer = next(name for name in TRANSACTORS if nodes.health(name).get("active"))
        with hung(running.folder / writer):
            note(f"the disk of {writer} hangs")
            refused = load(peer)
            small = post(peer, "transact", data=[{"note/body": "small"}])
            for name in TRANSACTORS:
                figures = {
                    m: nodes.metric(name, m) for m in ("active", "transactor_warm", "indexed_t", "t", "unindexed_facts")
                }
                note(f"{name} says {nodes.health(name).get('status')}: {figures}")
            note(f"the indexers have reached {max(nodes.metric(f'indexer-{i}', 'indexer_indexed_t') for i in (1, 2))}")
            note(f"its log ends: {nodes.log(writer).splitlines()[-1][:160]}")
            found.expect(refused is None, "with the writer's disk hung the load is saved", refused)
            found.expect(small.status == 200, "so is a write of one fact", small)
        back = seconds_until(lambda: post(peer, "transact", data=[{"note/body": "later"}]).status == 200, 60)
        found.control(back is not None, "writes go on once the disk answers")
    found.finish(f"no write for over {PATIENCE_S} s, beside a warm standby" if refused else "writes went on")


if __name__ == "__main__":
    enter_own_mounts()
    run(check)
