#!/usr/bin/env python3
"""C158: when both transactors start with no files, writes have their full rate again within 30 s."""

from bench_support import scenario
from varve import finish

WIPED_AT_S = 10
LIMIT_S = 30

_, report = scenario("cold-writer")
planned = report["plan"]["stages"][-1]["writesPerSecond"]
lowest = min(window["commitsPerSecond"] for window in report["windows"] if window["from"] >= WIPED_AT_S + LIMIT_S)
finish(
    lowest >= 0.95 * planned, f"After {LIMIT_S} s, a cold writer's worst 10 s had {lowest:.0f} of {planned:.0f} tx/s"
)
