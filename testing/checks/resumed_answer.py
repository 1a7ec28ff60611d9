#!/usr/bin/env python3
"""A Java iterator that fails for a moment goes on with the same row, or stays failed. It skips none."""

import subprocess
from pathlib import Path

from host_support import compiled, jdk, scratch, with_varve
from http_support import Findings, await_indexing, run, write
from varve import Cluster, attribute, cli, cluster

ROWS = 6_000
READ_PATH = ["relay-1", "storage-1", "storage-2", "storage-3"]


def read(live: Cluster, classes: str, method: str, outage: bool) -> tuple[str, int, int]:
    """Returns how the reading ended, its rows and its failures."""
    command = [jdk() / "bin/java", "--enable-native-access=ALL-UNNAMED", "-Xmx1g", "-cp", classes]
    command += ["ResumedAnswer", live.folder, method]
    failures = 0
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
    ) as app:
        try:
            for line in app.stdout:
                word, *rest = line.split() or [""]
                if word == "waiting":
                    if outage:
                        cli("down", "--dir", live.folder, *READ_PATH)
                    print(file=app.stdin, flush=True)
                elif word == "failed":
                    failures += 1
                    if failures == 1:
                        cli("up", "--dir", live.folder)
                elif word in ("ended", "refused"):
                    return word, int(rest[0]), failures
            return "exited", 0, failures
        finally:
            app.kill()
            cli("up", "--dir", live.folder)


def main() -> None:
    findings = Findings()
    skipped = 0
    with scratch() as folder, cluster("--index-after", 1000, folder=Path(folder) / "cluster") as live:
        classes = with_varve(compiled("ResumedAnswer", folder))
        peer = live.peers()[0]
        write(peer, [attribute("claim/number", "string"), attribute("claim/note", "string")])
        for first in range(0, ROWS, 1_000):
            write(peer, [{"claim/number": f"C-{n}", "claim/note": "hail"} for n in range(first, first + 1_000)])
        await_indexing(live)
        for method in ("stream", "datoms"):
            ended, rows, failures = read(live, classes, method, outage=True)
            whole, all_rows, none = read(live, classes, method, outage=False)
            findings.control(
                whole == "ended" and not none and all_rows >= ROWS, f"with no outage, {method} is whole", all_rows
            )
            skipped += all_rows - rows if ended == "ended" else 0
            findings.expect(
                ended == "refused" or (ended, rows) == ("ended", all_rows),
                f"Database.{method}, across an outage",
                f"{ended} with {rows} rows of {all_rows}, after {failures} failures",
            )
    findings.finish(f"{skipped} rows skipped")


if __name__ == "__main__":
    run(main)
