"""What the checks of queries share: a small cluster with some facts, and requests in EDN."""

import contextlib
from collections.abc import Iterator
from typing import Any

from http_support import Reply, post
from varve import Cluster, Peer, cluster

PATIENCE_MS = 60_000


@contextlib.contextmanager
def database(*transactions: list[Any]) -> Iterator[tuple[Cluster, Peer]]:
    with cluster("--storage", 1, "--transactors", 1, "--peers", 1) as running:
        peer = running.peers()[0]
        for data in transactions:
            peer.ok("transact", data=data, timeoutMs=PATIENCE_MS)
        yield running, peer


def ask(peer: Peer, query: str, *args: Any, **fields: Any) -> Reply:
    return post(peer, "query", query=query, args=list(args), timeoutMs=PATIENCE_MS, **fields)


def claims(inputs: str, where: str) -> str:
    """Makes a query for the numbers of the claims ?c that meet some clauses."""
    return f"[:find [?n ...] :in $ {inputs} :where [?c :claim/number ?n] {where}]"
