#!/usr/bin/env python3
"""Writes go on when all clocks step ahead together, by under five minutes (docs/reference/promises.md).

The log members and the transactor restart with clocks that are 60 s slow. The clocks are then put right, and half a
minute later step ahead by 10 s more. The control, in a cluster of its own, lacks that second step. Needs libfaketime.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from clock_support import restart_with_clock, set_clock
from http_support import Findings, post, run, seconds_until
from storage_support import Nodes
from varve import cluster

PROMPT_S = 20


def trial(second_step_s: int) -> tuple[bool, str]:
    with cluster("--peers", 1, "--transactors", 1) as running, Nodes(running) as nodes:
        (peer,) = running.peers()
        clock = running.folder / "source.clock"

        def saves(limit_s: float) -> bool:
            waited = seconds_until(lambda: post(peer, "transact", data=[], timeoutMs=1_000).status == 200, limit_s)
            return waited is not None

        set_clock(clock, -60)
        for name in ("storage-1", "storage-2", "storage-3", "transactor-1"):
            restart_with_clock(nodes, name, clock)
        assert saves(60)
        time.sleep(3)
        set_clock(clock, 0)
        time.sleep(30)
        set_clock(clock, second_step_s)
        time.sleep(38)
        holds = saves(PROMPT_S)
        said = [line[25:] for line in nodes.log("transactor-1").splitlines() if "is not writing" in line][-1:]
        return holds, f"none in {PROMPT_S} s: {said}"


def check() -> None:
    findings = Findings()
    with ThreadPoolExecutor() as pool:
        control, tried = pool.map(trial, (0, 10))
    findings.control(control[0], "writes go on after one step", control[1])
    findings.expect(tried[0], "writes go on after a second step of 10 s", tried[1])
    findings.finish()


run(check)
