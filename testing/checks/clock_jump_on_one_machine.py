#!/usr/bin/env python3
"""Under `varve up`, a short forward jump of the machine's clock does not spoil later dates for good.

Every node runs under libfaketime, with one shared offset. After the clock is mended, a read as of a
date must hold the writes that were acknowledged before that date, or be refused. A cluster that
refuses writes, and says why, is right too.
"""

import os
import time
from datetime import UTC, datetime
from pathlib import Path

from host_support import scratch
from http_support import Findings, post, run, write
from varve import Peer, attribute, cli, cluster, finish

YEAR_S = 365 * 86_400
SCHEMA = [attribute("claim/number", "string", unique="identity"), attribute("claim/reserve", "long")]
FAKETIME = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)


def set_clock(path: Path, seconds: int) -> None:
    path.with_suffix(".next").write_text(f"{seconds:+d}\n")
    path.with_suffix(".next").replace(path)


def write_and_read(peer: Peer, reserve: int) -> tuple[bool, float, str]:
    """Saves a reserve, and reads it as of a date that is 3 s after the acknowledgment."""
    saved = write(peer, [{"claim/number": "C-1", "claim/reserve": reserve}])
    if saved.status != 200:
        return "clock" in str(saved.body), 0, f"the write gave {saved}"
    ahead = datetime.fromisoformat(saved.body["instant"]).timestamp() - time.time()
    time.sleep(3)
    date = datetime.now(UTC).isoformat()
    read = post(peer, "pull", entity=["claim/number", "C-1"], pattern=["claim/reserve"], asOf=date, timeoutMs=20_000)
    holds = read.status == 503 or read.result == {"claim/reserve": reserve}
    return holds, ahead, f"reserve {reserve} is dated {saved.body['instant']}; as of {date} the read gives {read}"


def main() -> None:
    if not FAKETIME:
        finish(False, "libfaketime is not installed")
    findings = Findings()
    cli("--help")
    with scratch() as files:
        clock = files / "machine.clock"
        set_clock(clock, 0)
        own_clock = {
            "LD_PRELOAD": str(FAKETIME),
            "FAKETIME_TIMESTAMP_FILE": str(clock),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            "NO_FAKE_STAT": "1",
        }
        os.environ.update(own_clock)
        with cluster("--peers", 1) as running:
            for name in own_clock:
                del os.environ[name]
            (peer,) = running.peers()
            write(peer, SCHEMA)
            holds, ahead, seen = write_and_read(peer, 1)
            findings.control(holds and ahead < 3, "no jump", seen)

            set_clock(clock, YEAR_S)  # Nobody writes meanwhile.
            time.sleep(5)
            set_clock(clock, 0)
            time.sleep(3)
            holds, _, seen = write_and_read(peer, 2)
            findings.expect(holds, "the clock was a year fast for 5 s", seen)

            cli("down", "--dir", running.folder)
            cli("up", "--dir", running.folder)
            holds, ahead, seen = write_and_read(running.peers()[0], 3)
            findings.expect(holds, "every node is restarted, with a right clock", seen)
    findings.finish(f"new transactions are dated {max(ahead, 0) / 86_400:.0f} days ahead")


if __name__ == "__main__":
    run(main)
