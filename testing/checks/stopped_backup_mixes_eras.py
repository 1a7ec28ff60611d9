#!/usr/bin/env python3
"""A backup of a stopped cluster has the database's history, with every acknowledged write, or is refused.

A `recover` gives up some transactions, the lost member is replaced, and more are saved. The cluster is stopped, and
one member of three is put back to a disk from before the recovery, which the promises allow. A backup that succeeds
must restore to the recovered database. The control is the backup before that disk is put back.

No indexer runs after the recovery, so the old disk has the catalog of the higher version. With `--short` one does
run, and the recovered history is shorter than the one that was given up.
"""

import json
import re
import shutil
import sys
from pathlib import Path

from host_support import scratch
from http_support import Findings, await_indexing, post, run, seconds_until
from storage_support import Nodes, note, said
from varve import Cluster, attribute, cli, cluster

QUERY = "[:find [?n ...] :where [_ :doc/n ?n]]"
GIVEN_UP = 9
KEPT = 3 if "--short" in sys.argv else 15
IDENTITY = r"VARVE_DB=([0-9a-f-]{36})"


def restored(backup: Path, folder: Path) -> object:
    done = cli("restore", "--from", backup, "--dir", folder, "--storage", 1, check=False)
    if done.returncode:
        return said(done)
    try:
        cli("up", "--dir", folder, "--port", 0)
        db = re.search(IDENTITY, done.stdout + done.stderr)[1]
        return sorted(post(Cluster(folder).peers()[0], "query", query=QUERY, db=db, sync=True).result)
    finally:
        cli("down", "--dir", folder, check=False)


def main() -> None:
    found = Findings()
    with (
        scratch() as work,
        cluster("--peers", 1, "--transactors", 1, "--index-after", 1) as running,
        Nodes(running) as nodes,
    ):
        (peer,) = running.peers()

        def save(data: list[object], **db: str) -> None:
            def attempt():
                return post(peer, "transact", data=data, key=str(data), **db).status == 200

            assert seconds_until(attempt, 60) is not None, data

        def image(name: str, to: str) -> Path:
            nodes.pause(name)
            shutil.copytree(running.folder / name, work / to)
            nodes.resume(name)
            return work / to

        save([attribute("doc/n", "long")])
        save([{"doc/n": 0}])
        nodes.kill("storage-3")
        early = image("storage-2", "early")
        for n in range(1, GIVEN_UP + 1):
            save([{"doc/n": -n}])
            await_indexing(running, 15)
        late = image("storage-2", "late")
        nodes.kill(*(name for name, node in nodes.known.items() if name != "storage-3"))
        nodes.put_back("storage-2", early)
        nodes.start("storage-2", "storage-3")
        done = nodes.varve("recover", "--without", "storage-1")
        db = re.search(IDENTITY, done.stdout + done.stderr)[1]
        nodes.start("transactor-1", "relay-1", "peer-1", *(["indexer-1"] if "--short" in sys.argv else []))
        nodes.varve("member", "replace", "storage-1")
        kept = list(range(KEPT + 1))
        for n in kept[1:]:
            save([{"doc/n": n}], db=db)
        nodes.varve("down")

        done = nodes.varve("backup", "--to", work / "control", check=False)
        got = restored(work / "control", work / "restored-control") if done.returncode == 0 else said(done)
        found.control(got == kept, "the stopped cluster's backup has the recovered history", got)
        nodes.put_back("storage-2", late)
        done = nodes.varve("backup", "--to", work / "mixed", check=False)
        note(f"the database is {db}. With the old disk: {done.stdout.strip() or said(done)}")
        got = None
        if done.returncode == 0:
            note(f"verify --backup: {said(cli('verify', '--backup', work / 'mixed', check=False))}")
            got = restored(work / "mixed", work / "restored")
        found.expect(got in (None, kept), "a backup that succeeds has the recovered history", f"{got}, for {kept}")
        found.expect(
            done.returncode == 0 or "storage-2" in done.stderr, "one that fails names the old folder", said(done)
        )
        done = nodes.varve("extract", "--to", work / "books", check=False)
        named = [json.loads(file.read_text())["db"] for file in (work / "books").glob("*/manifest.json")]
        found.expect(named in ([], [db]), "an extract that succeeds is of the recovered database", said(done))
    lost = sorted(set(kept) - set(got)) if isinstance(got, list) else []
    found.finish(f"{len(lost)} of {len(kept)} acknowledged writes are missing from the backup")


if __name__ == "__main__":
    run(main)
