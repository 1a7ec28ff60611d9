#!/usr/bin/env python3
"""A list that the writer has let grow can still be paged, streamed and made shorter."""

from http_support import Findings, Reply, await_indexing, many, post, run, write
from varve import Peer, attribute, cluster

SHORT, LONG = 1, 2
DOCUMENTS = {SHORT: 15, LONG: 45}
LENGTH = 1_000_000
SCHEMA = [attribute("claim/number", "long", unique="identity"), many("claim/documents", "string")]


def document(i: int) -> str:
    return f"{i:04d}".ljust(LENGTH, "x")


def uses(peer: Peer, number: int) -> dict[str, Reply]:
    claim = ["claim/number", number]
    patient = {"sync": True, "timeoutMs": 30_000}
    return {
        "a pull with a limit of 1": post(
            peer, "pull", entity=claim, pattern=[["claim/documents", "limit", 1]], **patient
        ),
        "a stream with a limit of 1": post(
            peer, "datoms", index="eavt", components=[claim, "claim/documents"], limit=1, **patient
        ),
        "a retraction of one document": write(peer, [["db/retract", claim, "claim/documents", document(0)]]),
    }


def main() -> None:
    findings = Findings()
    with cluster() as running:
        peer = running.peers()[0]
        peer.ok("transact", data=SCHEMA)
        saved = dict.fromkeys(DOCUMENTS, 0)
        # A design that refuses further documents is sound, if what it has saved stays usable.
        for number, count in DOCUMENTS.items():
            for i in range(count):
                saved[number] += write(peer, [{"claim/number": number, "claim/documents": [document(i)]}]).status == 200
        await_indexing(running)

        for what, reply in uses(peer, SHORT).items():
            findings.control(reply.status == 200, f"{what} works on {saved[SHORT]} documents", reply)
        for what, reply in uses(peer, LONG).items():
            findings.expect(reply.status == 200, f"{what} works on {saved[LONG]} documents", reply)
    findings.finish(f"{saved[LONG]} documents saved; refused: {len(findings.wrong)} of 3 uses")


if __name__ == "__main__":
    run(main)
