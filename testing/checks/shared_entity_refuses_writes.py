#!/usr/bin/env python3
"""Writes that only name one entity, by a nested map with its key, are taken as those that name it by a lookup ref.

Each write makes new claims, which refer to a policy that nobody changes. So none can spoil another's rehearsal, and the
writer is far from its limits. The control has a lookup ref in place of the map.

- 12 clients send writes whose predicate takes 3 s.
- 150 writes a second have a predicate of 40 ms, which docs/guide/transactions.md counts as quick.
- Beside four slow writes, another client sends a claim with a text of 10 KB and no predicate.
- 36 clients each send a batch of 500 KB with no predicate. That is 18 MB, of the 32 MiB that the writer may hold.
"""

import os
import sys

sys.dont_write_bytecode = True

import time  # noqa: E402
from collections import Counter  # noqa: E402
from concurrent.futures import ThreadPoolExecutor  # noqa: E402

from http_support import Findings, post, random_text, run, write  # noqa: E402
from varve import attribute, cluster  # noqa: E402
from writes_support import Other, write_rules  # noqa: E402

os.environ["VARVE_JAVA_OPTS"] = os.environ.get("VARVE_JAVA_OPTS", "") + " -XX:ActiveProcessorCount=16 -Xmx2g"


def main() -> None:
    found = Findings()
    with write_rules(), cluster("--peers", 1) as running:
        (peer,) = running.peers()
        schema = [
            attribute("name", "string", unique="identity"),
            attribute("text", "string"),
            attribute("claim/policy", "ref"),
            attribute("score", "long") | {"db.attr/preds": "w/costly"},
        ]
        found.control(write(peer, schema).status == 200, "the schema is saved")
        write(peer, [{"name": "P-1"}])
        for _ in range(100):
            write(peer, [{"score": 0}])

        def send(clients: int, count: int, data: list, gap_s: float = 0) -> tuple[bool, str]:
            began, calls = time.monotonic(), []
            with ThreadPoolExecutor(clients) as pool:
                for n in range(count):
                    time.sleep(max(0, began + n * gap_s - time.monotonic()))
                    calls.append(pool.submit(post, peer, "transact", data=data, timeoutMs=60_000))
            replies = Counter("ok" if call.result().status == 200 else str(call.result()) for call in calls)
            return replies["ok"] == count, f"{dict(replies)} in {time.monotonic() - began:.1f} s"

        def slow(policy: object) -> tuple[bool, str]:
            return send(12, 12, [{"score": 3000, "claim/policy": policy}])

        def steady(policy: object) -> tuple[bool, str]:
            return send(600, 1500, [{"score": 40, "claim/policy": policy}], 1 / 150)

        def beside(policy: object) -> tuple[bool, str]:
            with Other(peer, lambda _: [{"text": random_text(10_000), "claim/policy": policy}]) as other:
                send(4, 4, [{"score": 3000, "claim/policy": policy}])
            return other.longest < 1.5 and not other.failed, str(other)

        def batches(policy: object) -> tuple[bool, str]:
            return send(36, 36, [{"text": random_text(1000), "claim/policy": policy} for _ in range(500)])

        for case, what in (
            (slow, "12 slow writes are saved"),
            (beside, "4 slow writes hold up nobody"),
            (batches, "36 batches are saved"),
            (steady, "150 quick writes a second are saved"),
        ):
            for judge, how, policy in (
                (found.control, "lookup", ["name", "P-1"]),
                (found.expect, "map", {"name": "P-1"}),
            ):
                holds, seen = case(policy)
                judge(holds, f"{what}, with the policy as a {how}", seen)
                print(f"       {seen}", flush=True)
    found.finish()


run(main)
