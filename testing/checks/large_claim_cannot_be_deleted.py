#!/usr/bin/env python3
"""An entity with 200,000 components can be deleted, since that changes 400,001 facts and the limit is a million.

docs/reference/limits.md: a transaction may change 1,000,000 facts, and "`overloaded` is temporary".

Nothing else is written meanwhile. The control is the deletion of an entity with a tenth as many.
"""

from http_support import Findings, await_indexing, components, run, write
from varve import attribute, cluster
from writes_support import timed

BATCH = 10_000


def main() -> None:
    findings = Findings()
    with cluster("--peers", 1) as running:
        (peer,) = running.peers()
        write(
            peer,
            [attribute("name", "string", unique="identity"), components("claim/notes"), attribute("note/n", "long")],
        )
        for name, notes in (("small", 20_000), ("large", 200_000)):
            for _ in range(notes // BATCH):
                write(peer, [{"name": name, "claim/notes": [{"note/n": n} for n in range(BATCH)]}])
        await_indexing(running, 10)
        reply, _ = timed(peer, [["db/retractEntity", ["name", "small"]]])
        findings.control(reply.status == 200, "an entity with 20,000 components is deleted", reply)
        for tries in (1, 2):
            reply, seconds = timed(peer, [["db/retractEntity", ["name", "large"]]], 70)
            print(f"       try {tries}: {reply} after {seconds:.0f} s", flush=True)
            if reply.status == 200:
                break
        findings.expect(reply.status == 200, "so is one with 200,000, on an idle database", reply)
    findings.finish(f"the deletion gave {reply.code or 'a reply'} at try {tries}")


if __name__ == "__main__":
    run(main)
