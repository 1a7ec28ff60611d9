"""What the checks of moving a database and of upgrading from 0.6.0 share."""

import contextlib
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

from backup_support import commit
from http_support import post
from varve import Cluster, Peer, attribute, cli

SCHEMA = [attribute("doc/n", "long")]
NUMBERS = "[:find [?n ...] :where [_ :doc/n ?n]]"


def new_identity(restore: subprocess.CompletedProcess[str]) -> str:
    return re.search(r"as the new database ([0-9a-f-]{36})", restore.stdout)[1]


def save(peer: Peer, numbers: range) -> set[int]:
    """Commits one transaction for each number, and gives those that were acknowledged."""
    return {n for n in numbers if commit(peer, [{"doc/n": n}]).status == 200}


@contextlib.contextmanager
def running(folder: Path, *flags: object) -> Iterator[Peer]:
    try:
        cli("up", "--dir", folder, "--peers", 1, "--transactors", 1, *flags)
        yield Cluster(folder).peers()[0]
    finally:
        cli("down", "--dir", folder, check=False)


def numbers_in(folder: Path, identity: str) -> set[int]:
    """Starts a restored cluster, and reads what it has."""
    with running(folder) as peer:
        reply = post(peer, "query", query=NUMBERS, sync=True, db=identity, timeoutMs=30_000)
        assert reply.status == 200, reply
        return set(reply.result)
