#!/usr/bin/env python3
"""One machine's fast clock does not date transactions in the future, even while a log member is down.

storage-1 and transactor-1 share a machine, as docs/deployment.md advises for a small database. That
machine's clock is a year fast for a few seconds. transactor-1 is only the standby. Needs libfaketime.
"""

import os
import subprocess
import time
from datetime import UTC, datetime
from pathlib import Path

from http_support import Findings, post, run, seconds_until, write
from storage_support import Nodes, note
from varve import Peer, attribute, cluster, finish

YEAR_S = 365 * 86_400
JUMP_S = 8
DOWN_S = 65
MACHINE = ("storage-1", "transactor-1")
SCHEMA = [attribute("claim/number", "string", unique="identity"), attribute("claim/reserve", "long")]
FAKETIME = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)


def set_clock(path: Path, seconds: int) -> None:
    path.with_suffix(".next").write_text(f"{seconds:+d}\n")
    path.with_suffix(".next").replace(path)


def start_with_clock(nodes: Nodes, name: str, clock: Path) -> None:
    environment = os.environ | {
        "LD_PRELOAD": str(FAKETIME),
        "FAKETIME_TIMESTAMP_FILE": str(clock),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        "NO_FAKE_STAT": "1",
    }
    line = ["bin/varve", "start", name, "--dir", str(nodes.folder)]
    subprocess.run(line, env=environment, check=True, capture_output=True)
    nodes.refresh()


def await_voting(nodes: Nodes) -> None:
    seconds_until(lambda: all(nodes.health(f"storage-{n}").get("voting") for n in (1, 2, 3)), 60)


def make_standby(nodes: Nodes) -> None:
    if not nodes.health("transactor-2").get("active"):
        nodes.varve("handover", "transactor-2", check=False)


def jump(clock: Path) -> None:
    set_clock(clock, YEAR_S)
    time.sleep(JUMP_S)
    set_clock(clock, 0)
    time.sleep(3)


def write_and_read(peer: Peer, reserve: int) -> tuple[bool, float, str]:
    """Saves a reserve, and reads it as of a date that is 3 s after the acknowledgment."""
    saved = write(peer, [{"claim/number": "C-1", "claim/reserve": reserve}])
    if saved.status != 200:
        return False, 0, f"the write gave {saved}"
    ahead = datetime.fromisoformat(saved.body["instant"]).timestamp() - time.time()
    time.sleep(3)
    date = datetime.now(UTC).isoformat()
    read = post(peer, "pull", entity=["claim/number", "C-1"], pattern=["claim/reserve"], asOf=date, timeoutMs=20_000)
    holds = ahead < 3 and read.result == {"claim/reserve": reserve}
    return holds, ahead, f"reserve {reserve} is dated {saved.body['instant']}; as of {date} the read gives {read}"


def main() -> None:
    if not FAKETIME:
        finish(False, "libfaketime is not installed")
    findings = Findings()
    with cluster("--peers", 1) as running, Nodes(running) as nodes:
        (peer,) = running.peers()
        write(peer, SCHEMA)
        clock = running.folder / "machine.clock"
        set_clock(clock, 0)
        nodes.kill(*MACHINE)
        for name in MACHINE:
            start_with_clock(nodes, name, clock)
        await_voting(nodes)

        make_standby(nodes)
        jump(clock)
        holds, _, seen = write_and_read(peer, 1)
        findings.control(holds, "the clock jumps while all three members are up", seen)

        make_standby(nodes)
        nodes.kill("storage-3")
        note(f"storage-3 is down for {DOWN_S} s")
        time.sleep(DOWN_S)
        holds, _, seen = write_and_read(peer, 2)
        findings.control(holds, "a member is down, and no clock jumps", seen)

        make_standby(nodes)
        note(f"transactor-1 writes before the jump: {nodes.health('transactor-1').get('active')}")
        jump(clock)
        nodes.start("storage-3")
        await_voting(nodes)
        holds, _, seen = write_and_read(peer, 3)
        findings.expect(holds, "the clock jumps while a member is down, and both are mended", seen)
        for line in nodes.log("transactor-1").splitlines():
            if "takes over" in line:
                note(line[-170:])

        nodes.varve("down")
        nodes.varve("up")
        holds, ahead, seen = write_and_read(running.peers()[0], 4)
        findings.expect(holds, "every node is restarted, with a right clock", seen)
    findings.finish(f"new transactions are dated {max(ahead, 0) / 86_400:.0f} days ahead")


if __name__ == "__main__":
    run(main)
