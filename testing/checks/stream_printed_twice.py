#!/usr/bin/env python3
"""A command that streams an answer prints each row once, or fails, while peers are stopped in turn."""

import subprocess
import time

from http_support import Findings, run, write
from varve import Cluster, attribute, cli, cluster

ROWS = 60_000
QUERY = "[:find ?number ?note :where [?c :claim/number ?number] [?c :claim/note ?note]]"
COMMANDS = {
    "query --csv": ["query", "--csv", QUERY],
    "datoms": ["datoms", "aevt", "claim/note"],
}


def load(live: Cluster) -> None:
    peer = live.peers()[0]
    write(peer, [attribute("claim/number", "string"), attribute("claim/note", "string")])
    for first in range(0, ROWS, 5_000):
        claims = [
            {"claim/number": f"C-{n}", "claim/note": f"row-{n} " + "hail " * 80} for n in range(first, first + 5_000)
        ]
        assert write(peer, claims).status == 200


def printed(live: Cluster, command: list[str], before: str | None, during: str | None) -> tuple[int, int]:
    """Stops one peer before the answer begins and one during it. Returns the status and the rows."""
    last = live.peers()[-1]
    # The command waits for the next transaction, as it would for a slow report.
    next_t = write(last, []).body["t"] + 1
    line = ["bin/varve", *command, "--dir", str(live.folder), "--min-t", str(next_t), "--timeout-ms", "60000"]
    with subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
        time.sleep(6)
        if before:
            cli("down", "--dir", live.folder, before)
        write(last, [])
        out = process.stdout.read(1_000_000)
        if during:
            cli("down", "--dir", live.folder, during)
        out += process.stdout.read()
    for name in filter(None, (before, during)):
        cli("start", "--dir", live.folder, name)
    return process.returncode, out.count(b"row-")


def main() -> None:
    findings = Findings()
    most = 0
    with cluster("--peers", 3) as live:
        load(live)
        csv = COMMANDS["query --csv"]
        seen = printed(live, csv, "peer-1", None)
        findings.control(seen == (0, ROWS), "with one peer stopped first, the next gives every row", seen)
        seen = printed(live, csv, None, "peer-1")
        findings.control(seen[0] != 0 or seen[1] == ROWS, "with one peer stopped half way, it is whole or fails", seen)
        for name, command in COMMANDS.items():
            status, rows = printed(live, command, "peer-1", "peer-2")
            most = max(most, rows if status == 0 else 0)
            findings.expect(
                status != 0 or rows == ROWS, f"{name}, with both", f"exit {status} and {rows} rows of {ROWS}"
            )
    findings.finish(f"most rows printed with exit 0: {most} of {ROWS}")


if __name__ == "__main__":
    run(main)
