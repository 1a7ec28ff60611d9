#!/usr/bin/env python3
"""Every kind of read at once, of values from 1 KB to 4 MB, is answered or refused, and ends no process.

"A node refuses work as overloaded before its heap runs out." The peer has its default heap. It reads through
a relay first, and then from storage.
"""

import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from http_support import Findings, Reply, components, get, post, random_text, run, write
from memory_support import ANSWERS
from reads_support import Site, site
from varve import Peer, attribute

# How many claims have so many notes of such a length.
SHAPES = ((10, 10, 1_000), (10, 20, 20_000), (10, 100, 35_000), (40, 100, 75_000), (8, 1, 4_000_000))
CLAIMS = sum(count for count, _, _ in SHAPES)
CLIENTS, SECONDS = 256, 6
SCHEMA = [
    attribute("claim/number", "string", unique="identity"),
    attribute("claim/revision", "long"),
    components("claim/notes"),
    attribute("note/body", "string"),
]
LENGTHS = """[:find (max ?n) . :in $ ?number
  :where [?c :claim/number ?number] [?c :claim/notes ?e] [?e :note/body ?body] [(count ?body) ?n]]"""


def read(peer: Peer, chance: random.Random, last: dict) -> tuple[str, Reply]:
    i = chance.randrange(CLAIMS)
    claim = ["claim/number", f"C{i}"]
    kinds = {
        "pull": lambda: post(peer, "pull", entity=claim, pattern=["claim/revision"]),
        "dated": lambda: post(peer, "pull", entity=claim, pattern=["claim/revision"], asOf=last["instant"]),
        "whole": lambda: post(peer, "pull", entity=claim, pattern=["*"]),
        "query": lambda: post(peer, "query", query=LENGTHS, args=[claim[1]]),
        "history": lambda: post(peer, "history", entity=claim, components=True, limit=5),
        "diff": lambda: post(peer, "diff", entity=claim, **{"from": last["t"] - 1}),
        "datoms": lambda: post(peer, "datoms", index="eavt", components=[claim], limit=5),
        "log": lambda: get(peer, "log", limit=1, **{"from": last["t"] - i}),
    }
    kind = chance.choices(list(kinds), weights=(12, 4, 1, 2, 2, 2, 2, 1))[0]
    reply = kinds[kind]()
    is_wrong = kind in ("pull", "dated") and reply.status == 200 and reply.result != {"claim/revision": i}
    return "wrong" if is_wrong else kind, reply


def crowd(running: Site, last: dict) -> tuple[bool, str]:
    outcomes: Counter[str] = Counter()
    end = time.monotonic() + SECONDS

    def client(seed: int) -> None:
        chance = random.Random(seed)
        while time.monotonic() < end:
            kind, reply = read(running.peer(), chance, last)
            outcomes[kind if kind == "wrong" else "200" if reply.status == 200 else f"{reply.status} {reply.code}"] += 1
            time.sleep(0 if reply.status == 200 else 0.2)

    with ThreadPoolExecutor(CLIENTS) as pool:
        list(pool.map(client, range(CLIENTS)))
    time.sleep(1)
    gone = [name for name, process in running.running.items() if process.poll() is not None]
    causes = [f"{name} exited: {running.log(name).strip().splitlines()[-1]}" for name in gone]
    holds = not gone and outcomes["200"] > 0 and set(outcomes) <= ANSWERS | {"503 unavailable"}
    return holds, f"{dict(outcomes)} {causes}"


def main() -> None:
    findings = Findings()
    with site(relays=1, peers=1) as running:
        last = running.peer().ok("transact", data=SCHEMA)
        lengths = [(notes, length) for count, notes, length in SHAPES for _ in range(count)]
        words = [random_text(random.randrange(3, 9)) for _ in range(300)]
        saved = 0
        for i, (notes, length) in enumerate(lengths):
            body = " ".join(random.choices(words, k=length // 6))[:length]
            claim = {"claim/number": f"C{i}", "claim/revision": i, "claim/notes": [{"note/body": body}] * notes}
            saved += write(running.peer(), [claim]).status == 200
        findings.control(saved == CLAIMS, "the claims are saved", saved)
        last = write(running.peer(), [{"claim/number": "last"}]).body
        time.sleep(8)
        for title in "through a relay", "from storage":
            holds, seen = crowd(running, last)
            if not findings.expect(holds, f"{title}: {seen}"):
                break
            running.kill(*{"relay-1"} & set(running.running))
    findings.finish()


if __name__ == "__main__":
    run(main)
