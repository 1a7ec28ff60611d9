#!/usr/bin/env python3
"""A report that sets `varve.as_of` to a quarter's end never shows later figures. It shows that quarter's, or fails.

The report is the first of docs/guide/sql.md, in shape, and runs by `psql -f` with psql's defaults. The trigger is to
write its moment as that page says that moments may be written: "the time and the offset may be left out", and "an
instant with no offset is in the session's time zone". The control gives the offset."""

import os
import subprocess
import time
from datetime import UTC, datetime

from host_support import scratch
from http_support import Findings, run
from rights_support import saved
from varve import attribute, cluster


def check() -> None:
    found = Findings()
    with scratch() as folder, cluster("--peers", 1, "--transactors", 1, "--storage", 1) as running:
        admin = running.peers()[0]
        saved(admin, [attribute("claim/number", "string", unique="identity"), attribute("claim/reserve", "bigdec")])
        saved(admin, [{"claim/number": "C-1", "claim/reserve": "4000.00"}])
        time.sleep(2)
        quarter_end = datetime.now(UTC)
        time.sleep(1)
        saved(admin, [{"claim/number": "C-1", "claim/reserve": "18500.00"}])
        port = str(running.nodes("peer")[0]["sql"]).rpartition(":")[2]
        environment = os.environ | {"PGPASSWORD": (running.folder / "token").read_text().strip(), "PGTZ": "UTC"}

        def report(moment: str) -> tuple[str, int, str]:
            (folder / "report.sql").write_text(f"SET varve.as_of = '{moment}';\nSELECT sum(reserve) FROM claim;\n")
            line = ["psql", "-XqAt", "-h", "127.0.0.1", "-p", port, "varve", "-f", folder / "report.sql"]
            done = subprocess.run(line, env=environment, capture_output=True, text=True, timeout=60)
            return done.stdout.strip(), done.returncode, done.stderr.strip().rpartition("ERROR:")[2]

        seen = report(f"{quarter_end:%Y-%m-%d %H:%M:%S}+00")
        found.control(seen[0] == "4000.00", "a moment with an offset gives the past", seen)
        for what, moment in (
            ("with no offset", f"{quarter_end:%Y-%m-%d %H:%M:%S}"),
            ("that is a day", f"{quarter_end:%Y-%m-%d}"),
        ):
            seen = report(moment)
            found.expect(
                seen[0] != "18500.00", f"a moment {what} does not give today's figure (output, exit, error)", seen
            )
    found.finish()


if __name__ == "__main__":
    run(check)
