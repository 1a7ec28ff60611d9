#!/usr/bin/env python3
"""Large writes that the writer has no room for do not hold up the small writes of the same peer.

Eight clients send batches of 4 MB, of which the writer can hold three. They send again after a pause when they hear
`overloaded`. Eight others send small writes. In the control those go through another peer.
"""

import os
import sys

sys.dont_write_bytecode = True

import contextlib  # noqa: E402
import time  # noqa: E402
from collections import Counter  # noqa: E402
from concurrent.futures import ThreadPoolExecutor  # noqa: E402

from http_support import Findings, post, run, write  # noqa: E402
from varve import attribute, cluster  # noqa: E402
from writes_support import Other, write_rules  # noqa: E402

os.environ["VARVE_JAVA_OPTS"] = os.environ.get("VARVE_JAVA_OPTS", "") + " -Xmx1g"


def main() -> None:
    found = Findings()
    with write_rules(), cluster("--peers", 2) as running:
        peer, second = running.peers()
        schema = [
            attribute("name", "string", unique="identity"),
            attribute("text", "string"),
            attribute("count", "long"),
            attribute("score", "long") | {"db.attr/preds": "w/costly"},
        ]
        found.control(write(peer, schema).status == 200, "the schema is saved")
        for n in range(200):
            write((peer, second)[n % 2], [{"score": 0}])

        def batches(client: int, slow_ms: int, end: float) -> Counter:
            # The same texts each time, so that the indexer has little to do.
            data = [{"name": f"{client}-{n}", "text": "x" * 50_000} for n in range(80)]
            replies = Counter()
            while time.monotonic() < end:
                reply = post(peer, "transact", data=data + [{"score": slow_ms}] * bool(slow_ms))
                replies["ok" if reply.status == 200 else str(reply)[:70]] += 1
                time.sleep(0 if reply.status == 200 else 0.2)
            return replies

        for slow_ms in (0, 2000):
            with contextlib.ExitStack() as stack, ThreadPoolExecutor(8) as pool:
                groups = [
                    [stack.enter_context(Other(via, lambda n: [{"count": n}])) for _ in range(8)]
                    for via in (peer, second)
                ]
                for other in groups[0] + groups[1]:
                    other.waits.clear()
                end = time.monotonic() + 15
                print(sum(pool.map(lambda client: batches(client, slow_ms, end), range(8)), Counter()))
            for judge, where, group in ((found.expect, "the same", groups[0]), (found.control, "another", groups[1])):
                waits = sorted(wait for other in group for wait in other.waits)
                failed = sum((other.failed for other in group), Counter())
                seen = f"{len(waits)} writes, typical {waits[len(waits) // 2]:.3f} s, longest {waits[-1]:.1f} s, failed {dict(failed)}"
                judge(
                    waits[-1] < 2,
                    f"small writes on {where} peer go on beside batches with a predicate of {slow_ms} ms",
                    seen,
                )
                print(f"       {seen}", flush=True)
    found.finish()


run(main)
