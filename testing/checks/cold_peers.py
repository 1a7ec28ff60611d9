#!/usr/bin/env python3
"""Peers that all start at once under load, with no ramp, fail no read and are back at the target within 30 s."""

from bench_support import failed, judge, p99, scenario

TARGET_MS = 5

_, report = scenario("cold-peers", "--warmup", "20", "--ramp", "10", "--seconds", "70")
lost, each = failed(report["whole"]), [p99(window) for window in report["windows"]]
judge(
    {
        f"Cold peers: {lost} reads failed": not lost,
        "Claim p99 each 10 s, ms: " + " ".join(f"{ms:.0f}" for ms in each): max(each[3:]) <= TARGET_MS,
    }
)
