#!/usr/bin/env python3
"""A backlog of writes with db/unchangedSince drains at about the writer's rate, and does not fill its heap.

docs/internals/memory.md: "A node refuses work as `overloaded` before its heap runs out", and the writer holds 1/64 of
its heap in requests. Here 3,000 claims have 75 notes each, which is the bench's median of 300 facts. 15,000 writes are
sent at once, as after a stop of 5 s. Each changes one value of some claim, under the guard that docs/guide/java.md
shows. They are sent again with their keys until they get a reply or a refusal. The transactors have the heap that
`varve up` gives on 12 GB, or that of the first argument. In one control the same writes are sent 100 at a time, and in
the other they are sent at once with db/cas as their guard.
"""

import sys

sys.dont_write_bytecode = True

from http_support import Findings, run  # noqa: E402
from write_limits_support import drained, lean, rig  # noqa: E402

HEAP = sys.argv[1] if len(sys.argv) > 1 else "1500m"
BACKLOG = 15_000


def check() -> None:
    found = Findings()
    with rig({}, lean(f"-Xmx{HEAP}"), claims=3_000, notes=75) as cluster:
        cluster.drive(["a"], 2, "1g")
        for kind in ("swapped", "guarded"):
            cluster.order(f"limit {kind} 50")
            cluster.rate(kind, 30_000)
        cluster.watch(12, "warming", 6)
        cluster.rate("swapped", 0)
        cluster.order("limit guarded 100")
        first, last = cluster.watch(8, "100 at a time", 4)
        best = cluster.tally("guarded", first + 4, last)["ok"]
        cluster.rate("guarded", 0)
        found.control(best > 500, "guarded writes are saved, 100 at a time", best)
        allowed_s = round(3 * BACKLOG / max(best, 500)) + 6

        took = {}
        for kind, judge in (("swapped", found.control), ("guarded", found.expect)):
            before = len(cluster.takeovers())
            cluster.order(f"limit {kind} {BACKLOG * 2}")
            cluster.order(f"burst {kind} {BACKLOG}")
            took[kind] = drained(cluster, kind, f"{BACKLOG} {kind} at once", 2 * allowed_s + 10)
            takeovers = cluster.takeovers()[before:]
            judge(
                (took[kind] or 999) <= allowed_s,
                f"the {kind} writes are answered within {allowed_s} s",
                took[kind] or "not at all",
            )
            judge(
                not takeovers and not cluster.exited(),
                f"the writer stays, with {kind} writes",
                [*cluster.exited(), *takeovers],
            )
        cluster.order("resend 0")
        cluster.watch(8, "no more resends", 8)
        audit = cluster.audit()
        found.expect(audit.startswith("clean"), "the log agrees with every answer", audit)
    found.finish(
        f"best {best:.0f} a second; the backlog took {took['guarded'] or f'over {2 * allowed_s + 10}'} s with {len(takeovers)} takeovers,"
        f" and {took['swapped']} s with db/cas"
    )


run(check)
