#!/usr/bin/env python3
"""A saved transaction of 15 MB is indexed although the indexers' hosts send at only RATE (default 50mbit).

Three copies of its run and its stretch take about 12 s at that rate. The controls index a fifth of it over the same
links, and all of it once the links are fast again. It needs root, tc and small_lab.py.
"""

import re
import subprocess
import sys

from http_support import Findings, random_text, run, seconds_until
from lab import sh
from small_lab import save, small_lab
from storage_support import note
from varve import attribute

RATE = sys.argv[1] if len(sys.argv) > 1 else "50mbit"


def check() -> None:
    found = Findings()
    with small_lab() as lab:
        indexers = lab.of("indexer")

        def is_indexed(t: int, within_s: float) -> bool:
            took = seconds_until(
                lambda: any(lab.metrics(n).get("indexer_indexed_t", 0) >= t for n in indexers), within_s, 1
            )
            shown = (
                subprocess.check_output([*lab.on(n.host), "tc", "-s", "qdisc", "show", "dev", "eth0"], text=True)
                for n in indexers
            )
            sent = sum(int(re.search(r"Sent (\d+)", text)[1]) for text in shown)
            epoch = max(lab.metrics(n).get("indexer_epoch", 0) for n in indexers)
            note(f"t = {t} indexed after {took} s; the indexers' epoch is {epoch}, and they have sent {sent >> 20} MiB")
            return took is not None

        save(lab, [attribute("doc/text", "string")])
        for node in indexers:
            sh(*lab.on(node.host), *f"tc qdisc add dev eth0 root tbf rate {RATE} burst 256k latency 20ms".split())
        large = [{"doc/text": random_text(250_000)} for _ in range(60)]
        found.control(is_indexed(save(lab, large[:12])["t"], 60), "a write of 3 MB is indexed")
        t = save(lab, large, 60, 30)["t"]
        if not found.expect(is_indexed(t, 120), "a write of 15 MB is indexed within two minutes"):
            print(*lab.log_of(indexers[0]).read_text().splitlines()[-6:], sep="\n")
        for node in indexers:
            sh(*lab.on(node.host), *"tc qdisc del dev eth0 root".split())
        found.control(is_indexed(t, 60), "it is indexed over fast links")
    found.finish()


if __name__ == "__main__":
    run(check)
