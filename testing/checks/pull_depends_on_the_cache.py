#!/usr/bin/env python3
"""A pull as of t gives one answer, whatever the peer has cached.

The pattern has `*`, and a ref whose `:as` is a key that `*` gives too. The entity at the other end matches nothing.
Either answer would do: the wildcard's value, or no such key. It must only be the same each time, and on each peer.
"""

import time

from http_support import Findings, health, post, random_text, run, seconds_until
from reads_support import site
from varve import attribute


def main() -> None:
    findings = Findings()
    with site(relays=1, peers=3) as running:
        # Peers that start before their relay follow the feed for a moment, and then have everything in memory.
        running.await_warm("relay-1")
        running.kill("peer-1", "peer-2")
        running.start("peer-1", "peer-2")
        seconds_until(lambda: all(health(url) == 200 for url in running.urls.values()), 60)
        time.sleep(3)
        writer, one, other = (running.peer(f"peer-{i}") for i in (3, 1, 2))
        texts = [attribute(name, "string") for name in ("claim/contact", "party/phone", "party/terms")]
        writer.ok(
            "transact",
            data=[*texts, attribute("claim/number", "long", unique="identity"), attribute("claim/broker", "ref")],
        )
        data = []
        for number, broker in enumerate([{}, {"party/phone": "555 0100"}, {}]):
            # A relay sends a small party along with its claim, so these are a little larger.
            data.append({"db/id": f"b{number}", "party/terms": random_text(6_000)} | broker)
            data.append({"claim/number": number, "claim/contact": "the insured", "claim/broker": f"b{number}"})
        writer.ok("transact", data=data)
        t = writer.ok("transact", data=[])["t"]  # A peer that waits for a transaction is sent what that wrote.

        def answers(number: int, key: str) -> list[str]:
            pattern = ["*", {f"[:claim/broker :as :{key}]": ["party/phone"]}]
            replies = [
                post(peer, "pull", pattern=pattern, entity=["claim/number", number], asOf=t)
                for peer in (one, one, other)
            ]
            return [repr(reply.result or reply) for reply in replies]

        for number, key, what in (0, "broker", "a key of its own"), (1, "claim/contact", "a broker who has a phone"):
            seen = answers(number, key)
            findings.control(len(set(seen)) == 1 and "claim/number" in seen[0], what, seen)
        seen = answers(2, "claim/contact")
        findings.expect(len(set(seen)) == 1, "twice on one peer, and once on another", seen)
    findings.finish()


if __name__ == "__main__":
    run(main)
