#!/usr/bin/env python3
"""A writer whose mapped filter file can no longer be read passes it over, or steps aside, and writes go on.

Cutting the file short makes its pages fault, just as an unreadable sector does."""

import os
import time

from http_support import Findings, await_indexing, many, post, run, seconds_until, write
from varve import attribute, cli, cluster

SCHEMA = [attribute("claim/number", "long", unique="identity"), many("claim/codes", "long", unique="value")]
CODES = 600_000
PATIENCE_S = 30


def check() -> None:
    found = Findings()
    with cluster("--peers", 1) as running:
        peer = running.peers()[0]
        write(peer, SCHEMA)
        reply = write(peer, [{"claim/number": 0, "claim/codes": list(range(CODES))}])
        found.control(reply.status == 200, f"{CODES} unique values are saved", reply)
        await_indexing(running)

        # A transactor asks the filters only about the time before it started.
        names = ("transactor-1", "transactor-2")
        for command in ("down", "start"):
            for name in names:
                cli(command, "--dir", running.folder, name)

        def files() -> list:
            writer = next((node for node in running.nodes("transactor") if node["active"]), None)
            return (
                []
                if not writer
                else [f for f in (running.folder / writer["name"] / "filters").glob("*") if f.suffix != ".tmp"]
            )

        found.control(seconds_until(lambda: bool(files()), 30, 1) is not None, "the writer has a filter in a file")
        last = []

        def commits() -> bool:
            fresh = time.monotonic_ns()
            last[:] = [post(peer, "transact", data=[{"claim/number": fresh, "claim/codes": [fresh]}], timeoutMs=3000)]
            return last[0].status == 200

        found.control(seconds_until(commits, PATIENCE_S) is not None, "a new value commits", last[0])
        for file in files():
            os.truncate(file, 0)
        time.sleep(1)
        took = seconds_until(commits, PATIENCE_S)
        found.expect(took is not None, "a new value commits after the damage", last[0].body)
        reply = write(peer, [{"claim/number": 1, "claim/codes": [7]}], patience_s=1) if took is not None else None
        found.expect(reply is None or reply.code == "conflict", "a value that is taken is still refused", reply)
    found.finish(f"no such write for over {PATIENCE_S} s" if took is None else f"writes went on after {took:.0f} s")


if __name__ == "__main__":
    run(check)
