#!/usr/bin/env python3
"""A read that gives a transaction's number in `from`, `since` or a source is not answered from before it."""

from collections.abc import Callable
from typing import Any

from http_support import Findings, Reply, get, post, run, write
from varve import Peer, attribute, cluster

TRIES = 200
CLAIM = ["claim/number", "C-1"]
QUERY = "[:find ?reserve :where [_ :claim/reserve ?reserve]]"
# The example of docs/queries.md, with a reserve for the status.
TWO_SOURCES = "[:find ?n ?was :in $ $then :where [?c :claim/number ?n] [$then ?c :claim/reserve ?was]]"
READS: dict[str, Callable[[Peer, int, dict[str, Any]], Reply]] = {
    "log from": lambda peer, t, more: get(peer, "log", **{"from": t}, **more),
    "history from": lambda peer, t, more: post(peer, "history", entity=CLAIM, **{"from": t}, **more),
    "query since": lambda peer, t, more: post(peer, "query", query=QUERY, since=t, **more),
    "a source's asOf": lambda peer, t, more: post(peer, "query", query=TWO_SOURCES, args=[{"asOf": t}], **more),
}


def main() -> None:
    findings = Findings()
    counts = []
    with cluster() as live:
        writer, reader = live.peers()
        write(writer, [attribute("claim/number", "string", unique="identity"), attribute("claim/reserve", "long")])
        for name, read in READS.items():
            for with_min_t in (True, False):
                older = 0
                for _ in range(TRIES):
                    status, saved = writer.send("transact", data=[{"claim/number": "C-1", "claim/reserve": older}])
                    if status != 200:
                        continue
                    t = saved["t"]
                    # A client that polls gives `from` as the number after the last, which need not exist yet.
                    given = t + 1 if name.endswith("from") else t
                    reply = read(reader, given, {"minT": t} if with_min_t else {})
                    older += reply.status == 200 and reply.body["t"] < t
                judge = findings.control if with_min_t else findings.expect
                judge(
                    not older,
                    name + ", with minT" * with_min_t,
                    f"{older} of {TRIES} were answered from an older basis",
                )
                counts += [] if with_min_t else [older]
    findings.finish(f"{sum(counts)} of {TRIES * len(READS)} answers were older than the number given")


if __name__ == "__main__":
    run(main)
