#!/usr/bin/env python3
"""A few clients whose functions or specs take 100 ms change one entity, and all are saved, as in 0.7.0.

Each client sends its next write when the last is answered, with a timeout of 30 s. Nobody else writes.
In the control each client has an entity of its own.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from http_support import Findings, post, run, write
from small_support import saved, small
from varve import attribute
from writes_support import write_rules

CLIENTS, SECONDS, SLOW_MS = 16, 10, 100


def main() -> None:
    findings = Findings()
    with write_rules(), small() as (_, peer):
        saved(peer, [
            attribute("name", "string", unique="identity"), attribute("count", "long"),
            attribute("claim/effort", "long"), {"db/ident": "claim/valid", "db.entity/preds": "w/review"},
        ])  # fmt: skip
        saved(peer, [{"name": f"c{n}", "count": 0, "claim/effort": SLOW_MS} for n in range(CLIENTS)])
        for _ in range(20):
            write(peer, [["w/raise", ["name", "c0"], "count", 0]])

        def crowd(data, isShared: bool) -> Counter:
            end = time.monotonic() + SECONDS

            def client(n: int) -> Counter:
                heard = Counter()
                while time.monotonic() < end:
                    sent = data("c0" if isShared else f"c{n}", 1000 * (n + 1) + heard.total())
                    heard[post(peer, "transact", data=sent, timeoutMs=30_000).code or "saved"] += 1
                return heard

            with ThreadPoolExecutor(CLIENTS) as pool:
                heard = sum(pool.map(client, range(CLIENTS)), Counter())
            print(f"       {dict(heard)}", flush=True)
            return heard

        for what, data in (
            ("functions", lambda name, _: [["w/raise", ["name", name], "count", SLOW_MS]]),
            ("specs", lambda name, n: [{"name": name, "count": n, "db/ensure": "claim/valid"}]),
        ):
            heard = crowd(data, False)
            findings.control(set(heard) == {"saved"}, f"slow {what} on an entity each are saved", heard)
            heard = crowd(data, True)
            findings.expect(set(heard) == {"saved"}, f"slow {what} on one entity are saved", heard)
    findings.finish()


if __name__ == "__main__":
    run(main)
