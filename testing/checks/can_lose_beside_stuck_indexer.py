#!/usr/bin/env python3
"""`can-lose` does not give up the only indexer that can read the log. This is C395 for the other role.

docs/operating/operations.md: "Yes means that the node may be stopped, or even wiped, now."
Indexers are upgraded last. The trigger is `db/enableConstraints` while the standby indexer still runs 0.6.0. Either
`can-lose` says no for the upgraded one, or indexing goes on without it. The control has no such transaction.
It builds 0.6.0, unless VARVE_EARLIER names a built checkout of it.
"""

from host_support import scratch
from http_support import Findings, health, run, seconds_until, write
from operator_support import SCHEMA, save
from storage_support import note, said
from upgrade_support import Mixed, earlier_release

UPGRADED, STANDBY = "indexer-1", "indexer-2"


def indexes(cluster: Mixed) -> bool:
    t = cluster.status()["t"]
    save(cluster.peer(), range(30))
    return seconds_until(lambda: (cluster.status()["indexedT"] or 0) > t, 60, 2) is not None


def keeps_its_word(cluster: Mixed) -> tuple[bool, bool, str]:
    """Gives the answer, whether it held, and what was seen."""
    if seconds_until(lambda: cluster.new("can-lose", UPGRADED, check=False).returncode == 0, 30) is None:
        return False, True, said(cluster.new("can-lose", UPGRADED, check=False))
    cluster.new("down", UPGRADED)
    goes_on = indexes(cluster)
    seen = f"yes; indexing {'goes on' if goes_on else 'stops'}; health {health(cluster.nodes[STANDBY]['url'])}"
    note(seen)
    cluster.new("start", UPGRADED)
    return True, goes_on, seen


def main() -> None:
    findings = Findings()
    with scratch() as files, Mixed(files / "db", earlier_release(files)) as cluster:
        cluster.old("up", "--port", 0, "--peers", 1, "--storage", 1, "--transactors", 2, "--index-after", 20)
        write(cluster.peer(), SCHEMA)
        cluster.new("down", *(name for name in cluster.nodes if name != STANDBY))
        cluster.new("up")
        yes, holds, seen = keeps_its_word(cluster)
        findings.control(yes and holds, "an indexer of 0.6.0 takes over", seen)

        cluster.new("down", STANDBY)
        findings.control(indexes(cluster), "the upgraded indexer is at work")
        cluster.old("start", STANDBY)
        note(f"db/enableConstraints gives {write(cluster.peer(), [['db/enableConstraints']])}")
        findings.control(indexes(cluster), "it indexes that too")
        _, holds, seen = keeps_its_word(cluster)
        findings.expect(holds, "after db/enableConstraints, a yes means that indexing goes on", seen)
    findings.finish()


if __name__ == "__main__":
    run(main)
