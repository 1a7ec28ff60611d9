#!/usr/bin/env python3
"""One pull of small values, from a list of entities that also have large ones, kills neither the relay nor a peer."""

import os

from http_support import Findings, await_indexing, casualties, many, post, run, write
from varve import attribute, cli, cluster

DOCUMENTS = 200
LENGTH = 2_200_000
SCHEMA = [
    attribute("doc/id", "long", unique="identity"),
    attribute("doc/scan", "string"),
    attribute("doc/text", "string"),
    many("doc/tags", "string"),
    many("folder/docs", "ref"),
]
PATTERN = [{"folder/docs": ["doc/id", "doc/tags"]}]


def main() -> None:
    # The relay's heap follows the machine's memory, so the result would otherwise differ between machines.
    os.environ["VARVE_JAVA_OPTS"] = os.environ.get("VARVE_JAVA_OPTS", "") + " -XX:MaxRAM=12g"
    findings, all_lost = Findings(), []
    with cluster("--transactors", 1) as running:
        first, second = running.peers()
        first.ok("transact", data=SCHEMA)
        large = {"doc/scan": "x" * LENGTH, "doc/text": "y" * LENGTH, "doc/tags": ["new"]}
        stored = sum(
            write(first, [{"doc/id": i} | large, {"doc/id": i + 1} | large]).status == 200
            for i in range(0, DOCUMENTS, 2)
        )
        findings.control(2 * stored == DOCUMENTS, "every document is saved", stored)
        write(first, [{"doc/id": -1, "folder/docs": [["doc/id", i] for i in range(DOCUMENTS)]}])
        await_indexing(running, 20)
        one = post(first, "pull", entity=["doc/id", 7], pattern=["doc/id", "doc/tags"], timeoutMs=30_000)
        findings.control(one.result == {"doc/id": 7, "doc/tags": ["new"]}, "one document can be read", one)
        findings.control(not casualties(running), "every node lives beforehand")

        for peer, case in ((first, "with the relay"), (second, "with the relay stopped")):
            if peer is second:
                cli("down", "--dir", running.folder, "relay-1", check=False)
            reply = post(peer, "pull", entity=["doc/id", -1], pattern=PATTERN, timeoutMs=40_000)
            whole = len((reply.result or {}).get("folder/docs", [])) == DOCUMENTS
            findings.expect(
                whole or reply.code in ("overloaded", "too-large"), f"{case}, it is answered or refused", reply
            )
            lost = [
                node for node in casualties(running) if node not in all_lost and (peer is first or "relay" not in node)
            ]
            findings.expect(not lost, f"{case}, every node lives", lost)
            all_lost += lost
    findings.finish(f"two pulls of {DOCUMENTS} numbers and tags; lost: {', '.join(all_lost) or 'none'}")


if __name__ == "__main__":
    run(main)
