#!/usr/bin/env python3
"""A request of over 256 KiB that is within every limit is saved while others write.

docs/internals/transactor.md: only a slow function, or a new constraint on a large attribute, cannot be judged and is
`overloaded`. docs/reference/limits.md: 200,000 facts may be withheld, and "`overloaded` is temporary".

An admin withholds 20,000 facts, and a client sends 60,000 entities with one call of a quick function. Another client
changes a counter meanwhile. In the controls the same requests are sent while nobody else writes.
"""

import uuid

from http_support import Findings, run, write
from varve import attribute, cli, cluster
from writes_support import Other, timed, write_rules


def main() -> None:
    findings = Findings()
    with write_rules(), cluster("--peers", 1) as running:
        (peer,) = running.peers()
        cli("rights", "enable", "--dir", running.folder)
        write(
            peer,
            [
                attribute("name", "string", unique="identity"),
                attribute("count", "long"),
                attribute("note/body", "string"),
            ],
        )
        write(peer, [{"name": "counter", "count": 0}])
        for _ in range(20):
            write(peer, [["w/raise", ["name", "counter"], "count", 0]])

        def withholding() -> list:
            saved = write(peer, [{"db/id": str(n), "note/body": f"Card {n}"} for n in range(20_000)]).body
            return [["db/withhold", e, "note/body", saved["t"]] for e in saved["tempids"].values()]

        def batch() -> list:
            name = uuid.uuid4().hex[:8]
            notes = [{"name": f"{name}-{n}", "count": n, "note/body": "Imported"} for n in range(60_000)]
            return [*notes, ["w/raise", ["name", "counter"], "count", 0]]

        for what, make in (("a batch with a quick function", batch), ("a withholding of 20,000 facts", withholding)):
            reply, _ = timed(peer, make())
            findings.control(reply.status == 200, f"{what} is saved on an idle database", reply)
            data = make()
            with Other(peer, lambda n: [{"name": "counter", "count": n}], 0.005):
                for _ in range(3):
                    reply, seconds = timed(peer, data)
                    if reply.status == 200:
                        break
            findings.expect(reply.status == 200, "and on a busy one, in three tries", f"{reply} after {seconds:.1f} s")
    findings.finish(f"{len(findings.wrong)} of 2 requests were refused three times")


if __name__ == "__main__":
    run(main)
