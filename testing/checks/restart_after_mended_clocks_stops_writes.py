#!/usr/bin/env python3
"""Writes go on when a transactor restarts just after slow clocks have been put right.

By docs/reference/promises.md, after most members' clocks step ahead by over five minutes, "writes go on for five
minutes, or up to ten if their transactor restarts". Here the clocks of the log members and the transactor are an hour
slow for 65 s, and are then mended. The trigger is that the transactor restarts. In the control it stays up.
Needs libfaketime.
"""

import time

from clock_support import restart_with_clock, set_clock
from http_support import Findings, post, run, seconds_until
from storage_support import Nodes
from varve import cluster

SLOW_S, PROMPT_S = 65, 15


def check() -> None:
    findings = Findings()
    with cluster("--peers", 1, "--transactors", 1) as running, Nodes(running) as nodes:
        (peer,) = running.peers()
        clock = running.folder / "source.clock"

        def until_saved(limit_s: float) -> float | None:
            return seconds_until(lambda: post(peer, "transact", data=[], timeoutMs=1_000).status == 200, limit_s)

        set_clock(clock, 0)
        for name in ("storage-1", "storage-2", "storage-3", "transactor-1"):
            restart_with_clock(nodes, name, clock)
        assert until_saved(60) is not None
        restart_with_clock(nodes, "transactor-1", clock)
        usual = until_saved(PROMPT_S)
        findings.control(usual is not None, "writes go on after a restart with right clocks")
        set_clock(clock, -3600)
        time.sleep(SLOW_S)
        set_clock(clock, 0)
        time.sleep(4)
        findings.control(until_saved(PROMPT_S) is not None, "writes go on once the clocks are mended")
        restart_with_clock(nodes, "transactor-1", clock)
        waited = until_saved(PROMPT_S)
        health = {name: nodes.health(name).get("status") for name in nodes.known}
        said = [line[25:] for line in nodes.log("transactor-1").splitlines() if "is not writing" in line][-1:]
        if not findings.expect(waited is not None, "and when the transactor then restarts", f"{said}; {health}"):
            waited = PROMPT_S + (until_saved(60) or 60)
    findings.finish(f"writes resumed {waited:.0f} s after the restart, and {usual or 0:.0f} s in the control")


run(check)
