#!/usr/bin/env python3
"""Crowds that read several of the largest transactions from the log end no node, and each can be read afterwards.

Six transactions each replace four documents of 4.1 million characters, and one has 990,000 numbers.
They are read in the log's tail, once they are sealed, and under a policy that hides a part of each.
--peers=50 adds peers that follow.
"""

import sys

from http_support import Findings, await_indexing, many, random_text, run, write
from memory_support import ANSWERS, at_once, machine, request
from storage_support import Nodes, alive
from varve import Peer, attribute, cluster

READERS = 42
SCHEMA = [attribute("doc/id", "long", unique="identity"), attribute("doc/body", "string"), many("doc/rows", "long")]


def check() -> None:
    found = Findings()
    peers = next((flag.removeprefix("--peers=") for flag in sys.argv if flag.startswith("--peers=")), "2")
    with machine("16g"), cluster("--transactors", 1, "--peers", peers) as running, Nodes(running) as nodes:
        writer, reader = running.peers()[:2]

        def exited():
            return [(name, nodes.log(name).splitlines()[-1]) for name in nodes.known if not alive(nodes.pid(name))]

        def save(data):
            reply = write(writer, [*data, {"db/doc": "hidden"}])
            if reply.status != 200:
                raise RuntimeError(f"a write gave {reply}, and these nodes have exited: {exited()}")
            return reply.body["t"]

        def replace():
            return save([{"doc/id": i, "doc/body": random_text(4_100_000)} for i in range(4)])

        def crowd(peer, numbers, where):
            calls = [request(peer, f"log?from={t}&to={t}&timeoutMs=60000") for t in numbers]
            outcomes = at_once(peer, calls * (READERS // len(calls)), 100)
            print("      ", dict(outcomes))
            lost = exited()
            if not found.expect(not lost and set(outcomes) <= ANSWERS, f"every node outlives a crowd {where}", lost):
                found.finish()
            alone = [outcome for call in calls for outcome in at_once(peer, [call], 100)]
            found.expect(set(alone) == {"200"}, "each can then be read", alone)

        save(SCHEMA)
        sealed = [replace() for _ in range(5)][1:] + [save([{"doc/rows": list(range(990_000))}])]
        await_indexing(running)
        indexers = [name for name in nodes.known if name.startswith("indexer")]
        for name in indexers:
            nodes.pause(name)
        tail = [replace(), replace()]
        crowd(reader, tail, "on the tail")
        for name in indexers:
            nodes.resume(name)
        await_indexing(running)
        crowd(reader, sealed + tail, "on the sealed log")
        nodes.varve("rights", "enable")
        write(writer, [["db/setPolicy", [{"group": "clerks", "read": ["doc/*"]}]]])
        token = nodes.varve("token", "add", "ann", "--role", "read", "--group", "clerks").stdout.strip()
        clerk = Peer(f"http://{reader.connection.host}:{reader.connection.port}", token)
        crowd(clerk, [sealed[-1], tail[0]], "under a policy")
    found.finish()


if __name__ == "__main__":
    run(check)
