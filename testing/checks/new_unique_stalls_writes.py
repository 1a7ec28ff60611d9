#!/usr/bin/env python3
"""Making an attribute unique, as docs/data-model.md advises, does not stop everybody's writes.

Two clients save batches of new values. An admin adds `db/index`, and once that is saved, `db/unique`.
Another client makes small writes to another attribute, and times them. There is no fault.
The control is the same on another attribute, with 20 s between the two changes.
"""

import itertools
import threading
import time

from http_support import Findings, post, run, write
from storage_support import Nodes, note
from varve import attribute, cluster

HELD, BATCH = 300_000, 1000
LONGEST_STOP_S, WATCH_S, BETWEEN_S = 10, 30, 20
serial = itertools.count()


def values(name: str, count: int) -> list[dict[str, str]]:
    return [{name: f"reference {next(serial):012}"} for _ in range(count)]


def longest_stop(peer, name: str, between_s: float) -> float:
    """Returns the longest time for which no small write was saved."""
    for _ in range(HELD // 50_000):
        write(peer, values(name, 50_000))
    time.sleep(8)
    over, saved = threading.Event(), [time.monotonic()]

    def batches() -> None:
        while not over.wait(0.05):
            write(peer, values(name, BATCH), patience_s=0)

    def small() -> None:
        while not over.wait(0.05):
            if post(peer, "transact", data=[{"claim/score": 1}], timeoutMs=2000).status == 200:
                saved.append(time.monotonic())

    for job in (batches, batches, small):
        threading.Thread(target=job, daemon=True).start()
    time.sleep(2)
    note(f"db/index: {write(peer, [['db/add', f':{name}', 'db/index', True]]).status}")
    time.sleep(between_s)
    note(f"db/unique: {write(peer, [['db/add', f':{name}', 'db/unique', 'value']], patience_s=0).status}")
    began = time.monotonic()
    while (now := time.monotonic()) < began + WATCH_S and (now < began + 15 or now > saved[-1] + 1):
        time.sleep(0.5)
    over.set()
    return max(b - a for a, b in itertools.pairwise([*saved, time.monotonic()]))


def check() -> None:
    found = Findings()
    with cluster("--peers", 1) as running, Nodes(running) as nodes:
        peer = running.peers()[0]
        write(
            peer,
            [attribute("claim/score", "long"), attribute("invoice/ref", "string"), attribute("payment/ref", "string")],
        )
        stop = longest_stop(peer, "invoice/ref", BETWEEN_S)
        found.control(
            stop < LONGEST_STOP_S, f"with {BETWEEN_S} s between the changes, writes stop for {stop:.1f} s", stop
        )
        stop = longest_stop(peer, "payment/ref", 0)
        found.expect(stop < LONGEST_STOP_S, "with one change after the other, other writes go on", f"{stop:.0f} s")
        for name in ("transactor-1", "transactor-2"):
            print(*(line[:230] for line in nodes.log(name).splitlines()[-3:]), sep="\n")
    found.finish(f"no write was saved for {stop:.0f} s")


if __name__ == "__main__":
    run(check)
