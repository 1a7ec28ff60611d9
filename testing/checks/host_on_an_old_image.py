#!/usr/bin/env python3
"""A host that runs from an image of the time before 0.6.0 grew the log group costs the sound majority nothing.

The image has the lone founder, its cluster file, a transactor, an indexer and a peer. After a power cut it runs by
itself and takes transactions, or with `--idle` none. Then the other two members start.
"""

import json
import shutil
import subprocess
import sys
import time

from host_support import Deployment, jar, java, jdk, scratch, with_varve
from http_support import Findings, post, run, seconds_until, write
from storage_support import Nodes, said
from varve import Peer, attribute, cluster
from zones_support import within

SCHEMA = [attribute("claim/number", "string", unique="identity")]
NUMBERS = "[:find [?n ...] :where [_ :claim/number ?n]]"
IMAGED = ("storage-1", "transactor-1", "indexer-1")
MEMBERS = ("storage-1", "storage-2", "storage-3")


def saves(peer: Peer, number: str, within_s: float) -> bool:
    def send() -> bool:
        return post(peer, "transact", data=[{"claim/number": number}], key=number, timeoutMs=2_000).status == 200

    return seconds_until(send, within_s, 0.5) is not None


def grow_as_before(nodes: Nodes) -> None:
    """Makes one member three, which only earlier releases do."""
    for _ in MEMBERS[1:]:
        nodes.varve("member", "add")
    sources = (
        "testing/checks/java/GrowAsBefore.java",
        "testing/sim/src/main/java/dev/varve/quorum/admin/EarlierGrowth.java",
    )
    with scratch() as classes:
        subprocess.run([jdk() / "bin/javac", "-proc:none", "-cp", jar(), "-d", classes, *sources], check=True)
        grew, printed = java(with_varve(classes), "GrowAsBefore", nodes.folder, *MEMBERS[1:], timeout_s=120)
    assert grew, printed


def main() -> None:
    found = Findings()
    flags = ("--storage", 1, "--transactors", 1, "--peers", 1)
    with scratch() as image, cluster(*flags) as running, Nodes(running) as nodes:
        (peer,) = running.peers()
        write(peer, SCHEMA)
        write(peer, [{"claim/number": "early"}])
        for name in IMAGED:
            nodes.pause(name)
        for name in IMAGED:
            shutil.copytree(running.folder / name, image / name)
        shutil.copy(running.folder / "cluster.json", image)
        for name in IMAGED:
            nodes.resume(name)
        grow_as_before(nodes)
        advice = nodes.varve("status").stdout
        found.expect("varve restore" in advice, "status tells the operator to move the database", advice)
        admin = running.folder / "credentials/admin.pem"
        aside = admin.rename(admin.with_suffix(".aside"))
        unasked = json.loads(nodes.varve("status", "--json").stdout)
        aside.rename(admin)
        found.expect(unasked["needsMoving"] is None, "status gives no all-clear unless storage has answered", unasked)
        found.control(saves(peer, "saved", 20), "a group of three saves a transaction")
        found.control(within(nodes, 60, "can-lose", "storage-1", "--wait").returncode == 0, "storage-1 may be lost")
        nodes.refresh()
        nodes.kill(*(name for name, node in nodes.known.items() if node["pid"]))
        for name in IMAGED:
            nodes.put_back(name, image / name)

        with Deployment(nodes.folder) as restarted:
            restarted.start(*IMAGED, "peer-1", flags=("--cluster", str(image / "cluster.json")))
            runs = seconds_until(lambda: post(peer, "query", query=NUMBERS, sync=True).result == ["early"], 60, 0.5)
            found.control(runs is not None, "the old host runs by itself")
            for n in range(0 if "--idle" in sys.argv else 3):
                found.control(saves(peer, f"meanwhile {n}", 20), "it takes a write")
            time.sleep(8)

            restarted.start(*MEMBERS[1:])
            voting = seconds_until(lambda: all(nodes.metric(name, "log_voting") == 1 for name in MEMBERS), 45, 0.5)
            found.expect(voting is not None, "every member votes", nodes.log("storage-2").splitlines()[-1])
            found.expect(saves(peer, "late", 45), "writes resume", nodes.log("transactor-1").splitlines()[-3:])
            held = post(peer, "query", query=NUMBERS, sync=True)
            found.expect(
                sorted(held.result or []) == ["early", "late", "saved"], "the log is the majority's", held.body
            )
            verdict = within(nodes, 60, "verify")
            found.expect(verdict.returncode == 0, "verify passes", said(verdict))
            kept = list((running.folder / "storage-1/log").glob("*.given-up"))
            found.expect(bool(kept), "the old host's own log is kept")
    found.finish()


if __name__ == "__main__":
    run(main)
