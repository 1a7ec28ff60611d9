#!/usr/bin/env python3
"""Notes are added to a claim whose fields have changed 150,000 times, and other writes go on.

The control adds them to other claims. Each phase has 100 writes in flight, beside 100 a second to other claims.
"""

import sys

sys.dont_write_bytecode = True

from http_support import Findings, run  # noqa: E402
from write_limits_support import lean, rig  # noqa: E402


def check() -> None:
    found = Findings()
    with rig({}, lean("-Xmx1500m"), claims=2000) as cluster:
        cluster.drive(["a"], 2, "2g")
        cluster.order("limit hotfield 300")
        cluster.rate("hotfield", 40_000)
        changes = 0.0
        while changes < 150_000:
            changes += 4 * cluster.tally("hotfield", *cluster.watch(4, "changes", 4))["ok"]
        cluster.rate("hotfield", 0)
        cluster.rate("field", 100)
        for kind, judge, seconds in (("notes", found.control, 4), ("hot", found.expect, 24)):
            cluster.order(f"limit {kind} 100")
            cluster.rate(kind, 1000)
            first, last = cluster.watch(seconds, kind, 4, cluster.usage)
            cluster.rate(kind, 0)
            own = cluster.tally(kind, first, first + seconds // 3 + 1)
            judge(own["ok"] > 100 and not own["unknown-outcome"], f"{kind} writes are saved in time", dict(own))
    found.finish()


run(check)
