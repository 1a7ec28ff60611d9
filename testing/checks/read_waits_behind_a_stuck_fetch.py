#!/usr/bin/env python3
"""Claims that the relay has in memory are read while storage is silent, whatever else their peer is asked.

"A read stops at the first tier that can answer it." Another thread's read needs storage: a list that begins with the
same claim. It may fail, but only by itself.
"""

import time

from host_support import compiled, java, with_varve
from http_support import Findings, random_text, run
from reads_support import site
from varve import attribute


def main() -> None:
    findings = Findings()
    flags = {"indexer": ("--index-after", "2000"), "relay": ("--disk-cache", "1m", "--cache", "2m")}
    with site(relays=1, peers=1, flags=flags) as running:
        writer = running.peer()
        schema = [attribute("claim/number", "long", unique="identity"), attribute("claim/status", "string")]
        writer.ok("transact", data=schema)

        def save(numbers: range, length: int) -> list[int]:
            data = [{"db/id": f"c{i}", "claim/number": i, "claim/status": random_text(length)} for i in numbers]
            made = writer.ok("transact", data=data)["tempids"]
            return [made[f"c{i}"] for i in numbers]

        closed = [save(range(first, first + 2000, 2), 300) for first in range(0, 80_000, 2000)]
        time.sleep(4)
        running.kill("relay-1")
        running.start("relay-1")
        running.await_warm("relay-1")
        opened = save(range(30_001, 30_041, 2), 4)
        time.sleep(2)
        ids = [",".join(map(str, some)) for some in (closed[5][500:502], opened)]
        classes = with_varve(compiled("BesideAStuckRead", running.folder.parent))
        _, lines = java(classes, "BesideAStuckRead", running.folder, running.running["storage-1"].pid, *ids)
        seen = dict(line.split(": ", 1) for line in lines if ": " in line)
        findings.control("TIMEOUT" in seen["stuck"], f"the list with a closed claim needs storage: {seen['stuck']}")
        findings.control("answered" in seen["control list"], f"a list that begins otherwise: {seen['control list']}")
        findings.expect("answered" in seen["list"], "a list that begins with the same claim", seen["list"])
    findings.finish()


if __name__ == "__main__":
    run(main)
