#!/usr/bin/env python3
"""C364: after an outage of 30 s, a writer with twice the needed speed works off the backlog at most of its best rate.

docs/reference/promises.md, 11: "the cluster recovers once the fault ends", and "Full speed returns later, once the
successor has worked off the backlog". Two JVMs have 100 connections each. Both transactors are warmed on all cores, and
then held to one core each. Their best rate is measured with 400 writes in flight. New writes then come at 0.4 of that,
and two log members are paused for 30 s. A write that fails is sent again with its key, after a pause that doubles from
50 ms to a second. The control has the same load and a pause of 10 s, but at most 400 writes wait.

--alone leaves out the standby. --curve first offers 1, 2, 3 and 10 times the best rate, and sends nothing again.
It needs at least six cores, and was made on eleven.
"""

import sys

sys.dont_write_bytecode = True

from http_support import Findings, run  # noqa: E402
from varve import cli  # noqa: E402
from write_limits_support import CORES, Rig, rig  # noqa: E402

SHARE_OF_BEST = 0.6
MOST_TAKEOVERS = 2
JAVA = {role: "-XX:ActiveProcessorCount=2" for role in ("storage", "indexer", "relay")} | {
    "transactor": "-XX:ActiveProcessorCount=4"
}


def outage(cluster: Rig, seconds: int, then_s: int) -> tuple[float, int, int]:
    """Gives the rate of saves while there was a backlog, the backlog at the end, and the takeovers."""
    cluster.pause("storage-1", "storage-2")
    cluster.watch(seconds, "outage", 10)
    before = len(cluster.takeovers())
    cluster.resume("storage-1", "storage-2")
    first, last = cluster.watch(
        then_s, "after", 5, lambda: f"takeovers={len(cluster.takeovers()) - before} {cluster.usage()}"
    )
    behind = [second for second in range(first, last) if cluster.tally("claim", second, second + 1)["pending"] > 2_000]
    saved = cluster.tally("claim", first + 3, max(behind, default=last) if len(behind) > 5 else last)["ok"]
    return saved, cluster.tally("claim", last - 3, last)["pending"], len(cluster.takeovers()) - before


def check() -> None:
    found = Findings()
    with rig({}, JAVA, claims=50_000, transactors=1 if "--alone" in sys.argv else 2) as cluster:
        cluster.drive(["a", "b"], 100, "3g")
        cluster.order("limit claim 200")
        cluster.rate("claim", 6_000)
        cluster.watch(11, "warming", 11)
        for standby in set(cluster.named("transactor")) - {cluster.writer()}:
            cli("handover", "--dir", cluster.folder, standby)
        cluster.watch(11, "warming", 11)
        servers = CORES[2:5] if len(CORES) > 8 else CORES[2:4]
        cluster.move(
            {"transactor-1": CORES[:1], "transactor-2": CORES[1:2], "rest": CORES[2 + len(servers) :]}
            | dict.fromkeys(("storage", "indexer", "relay"), servers)
        )
        cluster.rate("claim", 20_000)
        first, last = cluster.watch(9, "best", 3, cluster.usage)
        best = cluster.tally("claim", first + 3, last)["ok"]

        cluster.rate("claim", 0.4 * best)
        saved, _, takeovers = outage(cluster, 10, 10)
        found.control(
            saved > 0.35 * best and takeovers <= MOST_TAKEOVERS, "with no backlog, writes go on", (saved, takeovers)
        )

        cluster.order("limit claim 1000000")
        if "--curve" in sys.argv:
            cluster.order("resend 0")
            for times in (1, 2, 3, 10):
                cluster.rate("claim", times * best)
                first, last = cluster.watch(12, f"{times} times", 6, cluster.usage)
                tally = cluster.tally("claim", first + 6, last)
                share = tally["ok"] / best
                found.expect(
                    share >= SHARE_OF_BEST,
                    f"offered {tally['new'] / best:.1f} times its best, it saves {share:.0%} of that",
                )
            cluster.rate("claim", 0.4 * best)
            cluster.watch(14, "0.4 times", 2)
            cluster.order("resend 1")
        saved, left, takeovers = outage(cluster, 30, 45)
        found.expect(
            saved >= SHARE_OF_BEST * best, "the backlog is saved at most of the best rate", f"{saved / best:.0%}"
        )
        found.expect(takeovers <= MOST_TAKEOVERS, "one writer stays", cluster.takeovers()[-takeovers:][::-1])

        cluster.rate("claim", 0)
        cluster.order("resend 0")
        cluster.watch(6, "no load", 6)
        cluster.move({})
        audit = cluster.audit()
        found.expect(audit.startswith("clean"), f"the log agrees with every answer ({audit})")
    found.finish(
        f"{saved:.0f} a second, {saved / best:.0%} of its best; {takeovers} takeovers; {left} writes wait after 45 s, of {12 * best:.0f}"
    )


run(check)
