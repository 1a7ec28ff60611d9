#!/usr/bin/env python3
"""Under the full load of one machine, reads hold through hurt relays and an overload.

One run of bin/bench has them in turn. It ends with rising rates, of which the best is the measure for the overload.
"""

import argparse
import sys

from bench_support import failed, judge, p99, scenario

FAULTS = {"halved": "relay-1:halve", "paused": "relay-2:pause", "killed": "relay-3:kill"}

parser = argparse.ArgumentParser(allow_abbrev=False)
parser.add_argument("--reads", type=int, default=12_000)
parser.add_argument("--writes", type=int, default=3_000)
parser.add_argument("--overloaded-reads", type=int, default=60_000, help="three times the best rate")
options, sys.argv[1:] = parser.parse_known_args()

usual, flood = options.reads, options.overloaded_reads
STAGES = [
    ("usual", 10, usual),
    ("halved", 10, usual),
    ("after halved", 3, usual),
    ("paused", 10, usual),
    ("after paused", 7, usual),
    ("killed", 10, usual),
    ("after killed", 20, usual),
    ("onset", 3, flood),
    ("overload", 17, flood),
    ("ebb", 2, usual),
    ("afterwards", 8, usual),
    *((f"step {share}", 4, flood * share // 100) for share in (28, 33, 40, 50)),
]

flags, second = ["--warmup", "100", "--ramp", "50", "--workers", "256"], 0
for name, seconds, rate in STAGES:
    flags += ["--stage", f"{seconds}:{options.writes}:{rate}"]
    if name in FAULTS:
        flags += ["--fault", f"{FAULTS[name]}:{second}:{seconds}"]
    second += seconds
_, report = scenario("full", *flags, window_s=1)
stage = dict(zip((name for name, _, _ in STAGES), report["stages"], strict=True))

usual_ms, during, later = p99(stage["usual"]), stage["overload"], stage["afterwards"]
steps = [of["readsPerSecond"] for name, of in stage.items() if name.startswith("step")]
best = max(*steps, during["readsPerSecond"])
share = during["readsPerSecond"] / best
first, prompt = (of["promptPerSecond"] / of["readsPerSecond"] for of in (stage["onset"], during))
print(f"Usual claim p99: {usual_ms:.1f} ms. Answered in the steps:", *(f"{rate:.0f}" for rate in steps))

verdicts = {}
for name in FAULTS:
    lost, hurt_ms = failed(stage[name], stage[f"after {name}"]), p99(stage[name])
    verdicts[f"A relay {name}: {lost} failed, p99 {hurt_ms:.1f} ms"] = not lost and hurt_ms <= 2 * usual_ms
verdicts[f"Overload of {flood / best:.1f} times: {share:.0%} of the best rate, {best:.0f}"] = (
    share >= 0.9 and flood > 2 * best
)
verdicts[f"Answers within 50 ms: {prompt:.1%}, after {first:.0%} in the first 3 s"] = prompt >= 0.99
normal = not failed(later) and p99(later) <= 2 * usual_ms
verdicts[f"From 2 s after: {failed(later)} failed, p99 {p99(later):.1f} ms"] = normal
judge(verdicts)
