#!/usr/bin/env python3
"""Replacing a text of 100,000 characters neither waits for nor fails behind another client's unrelated slow write.

CHANGELOG.md: "A function or predicate that takes over 50 ms no longer makes other writes wait."
docs/internals/transactor.md: a very large transaction holds others up only "while its facts are applied and logged".

One client keeps replacing a document's text, and another keeps changing a counter. A third sends one request: first a
function of 3 s that raises that counter, and then the deletion of a claim with 120,000 notes. The control has no third
client. The counter's own waits show for how long every write is held up.
"""

import time

from http_support import Findings, components, random_text, run, write
from varve import attribute, cluster
from writes_support import Other, timed, write_rules

LENGTH = 100_000
BATCH = 10_000


def main() -> None:
    findings, waits = Findings(), []
    with write_rules(), cluster("--peers", 1) as running:
        (peer,) = running.peers()
        schema = [
            attribute("name", "string", unique="identity"),
            attribute("count", "long"),
            attribute("doc/text", "string"),
        ]
        write(peer, [*schema, components("claim/notes")])
        write(peer, [{"name": "counter", "count": 0}])
        for _ in range(12):
            write(peer, [{"name": "claim", "claim/notes": [{"count": n} for n in range(BATCH)]}])
        for _ in range(20):
            write(
                peer,
                [["w/raise", ["name", "counter"], "count", 0], {"name": "report", "doc/text": random_text(LENGTH)}],
            )

        def beside(data: list | None) -> tuple[bool, str]:
            texts = Other(peer, lambda _: [{"name": "report", "doc/text": random_text(LENGTH)}], 0.3)
            with texts, Other(peer, lambda n: [{"name": "counter", "count": n}]) as counts:
                reply, seconds = timed(peer, data) if data else (time.sleep(4), 4)
            seen = f"texts: {texts}; counter: {counts}; the request: {str(reply)[:30]} after {seconds:.0f} s"
            print(f"       {seen}", flush=True)
            waits.append(texts.longest)
            return not texts.failed and texts.longest < counts.longest + 2, seen

        holds, seen = beside(None)
        findings.control(holds, "texts are replaced promptly", seen)
        holds, seen = beside([["w/raise", ["name", "counter"], "count", 3000]])
        findings.expect(holds, "and beside a slow function", seen)
        holds, seen = beside([["db/retractEntity", ["name", "claim"]]])
        findings.expect(holds, "and beside a large deletion", seen)
    findings.finish("a text waited " + " and ".join(f"{wait:.1f}" for wait in waits[1:]) + " s")


if __name__ == "__main__":
    run(main)
