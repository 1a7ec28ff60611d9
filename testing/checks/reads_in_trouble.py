#!/usr/bin/env python3
"""Under the full load of one machine, reads hold through cold peers, hurt relays and an overload.

One run of bin/bench has them in turn. It ends with rising rates, of which the best is the measure for the overload.
"""

import argparse
import sys
from typing import Any

from bench_support import scenario
from varve import finish

COLD_P99_MS = 5
READS = ("CLAIM", "DATALOG", "HISTORY")
FAULTS = {"halved": "relay-1:halve", "paused": "relay-2:pause", "killed": "relay-3:kill"}

parser = argparse.ArgumentParser(allow_abbrev=False)
parser.add_argument("--reads", type=int, default=12_000)
parser.add_argument("--writes", type=int, default=3_000)
parser.add_argument("--overloaded-reads", type=int, default=90_000, help="three times the best rate")
options, sys.argv[1:] = parser.parse_known_args()

usual, flood = options.reads, options.overloaded_reads
STAGES = [
    ("cold", 30, usual),
    ("regained", 10, usual),
    ("settling", 50, usual),
    ("usual", 10, usual),
    ("halved", 10, usual),
    ("after halved", 10, usual),
    ("paused", 10, usual),
    ("after paused", 10, usual),
    ("killed", 10, usual),
    ("after killed", 20, usual),
    ("onset", 3, flood),
    ("overload", 17, flood),
    ("ebb", 2, usual),
    ("afterwards", 8, usual),
    *((f"step {share}", 4, flood * share // 100) for share in (23, 28, 33, 38, 43)),
]

flags, second = ["--warmup", "40", "--ramp", "20", "--workers", "256"], 0
for name, seconds, rate in STAGES:
    flags += ["--stage", f"{seconds}:{options.writes}:{rate}"]
    if name in FAULTS:
        flags += ["--fault", f"{FAULTS[name]}:{second}:{seconds}"]
    second += seconds
_, report = scenario("cold-peers", *flags, window_s=1)
stage = dict(zip((name for name, _, _ in STAGES), report["stages"], strict=True))


def failed(*names: str) -> int:
    return sum(stage[name]["waits"][kind]["failed"] for name in names for kind in READS)


def p99(name: str) -> float:
    return stage[name]["waits"]["CLAIM"]["p99Ms"]


def prompt(of: dict[str, Any]) -> float:
    return of["promptPerSecond"] / of["readsPerSecond"]


rates = [of["readsPerSecond"] for name, of in stage.items() if name.startswith("step")]
best, during = max(*rates, stage["overload"]["readsPerSecond"]), stage["overload"]
cold_failed = failed("cold", "regained", "settling")
print(f"Usual claim p99: {p99('usual'):.1f} ms. Answered in the steps: {' '.join(f'{rate:.0f}' for rate in rates)}")
verdicts = {
    f"Cold peers: {cold_failed} failed, p99 {p99('regained'):.1f} ms from 30 s and {p99('settling'):.1f} from 40": (
        not cold_failed and p99("regained") <= COLD_P99_MS
    ),
    **{
        f"A relay {name}: {failed(name, 'after ' + name)} failed, p99 {p99(name):.1f} ms": (
            not failed(name, "after " + name) and p99(name) <= 2 * p99("usual")
        )
        for name in FAULTS
    },
    f"Overload of {flood / best:.1f} times: {during['readsPerSecond'] / best:.0%} of the best rate, {best:.0f}": (
        during["readsPerSecond"] >= 0.9 * best
    ),
    f"Answers within 50 ms: {prompt(during):.1%}, and {prompt(stage['onset']):.0%} in the first 3 s": (
        prompt(during) >= 0.99
    ),
    f"From 2 s after: {failed('afterwards')} failed, p99 {p99('afterwards'):.1f} ms": (
        not failed("afterwards") and p99("afterwards") <= 2 * p99("usual")
    ),
}
for figure, holds in verdicts.items():
    print("held  " if holds else "MISSED", figure)
finish(all(verdicts.values()), f"{sum(verdicts.values())} of {len(verdicts)} held")
