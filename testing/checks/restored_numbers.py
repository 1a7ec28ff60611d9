#!/usr/bin/env python3
"""A restored database refuses a transaction number past the fork unless `db` comes with it."""

import tempfile
from pathlib import Path
from typing import Any

from http_support import Findings, Reply, get, post, run
from varve import Peer, attribute, cli, cluster, new_identity

PAYMENTS = "[:find [?id ...] :where [_ :payment/id ?id]]"
NEW = ["new-1", "new-2", "new-3", "new-4"]


def pay(peer: Peer, *ids: str, db: str | None = None) -> dict[str, Any]:
    """Commits one transaction for each, and gives the last reply."""
    return [peer.ok("transact", data=[{"payment/id": name}], db=db) for name in ids][-1]


def read(peer: Peer, field: str, t: int, **more: str) -> tuple[Reply, list[str]]:
    """Gives the reply, and the payments that it shows."""
    if field == "from":
        reply = get(peer, "log", **{field: t}, **more)
        facts = [fact for transaction in reply.result or [] for fact in transaction["facts"]]
        return reply, [fact["v"] for fact in facts if fact["a"] == "payment/id"]
    reply = post(peer, "query", query=PAYMENTS, **{field: t}, **more)
    return reply, reply.result


def check(findings: Findings, peer: Peer, fork: int, old_db: str, new_db: str) -> None:
    written = [pay(peer, name, db=new_db) for name in NEW]
    first, second = written[0]["t"], written[1]["t"]

    # The log is read from the second new transaction: a reader that asks for the first has
    # seen nothing that was lost.
    for field, t, right in [
        ("asOf", first, ["kept", NEW[0]]),
        ("minT", first, ["kept", *NEW]),
        ("from", second, NEW[1:]),
    ]:
        reply, _ = read(peer, field, t)
        refused = (reply.status, reply.code) == (410, "lost-history")
        findings.expect(refused, f"{field} past the fork, with no db, is lost-history", reply)
        reply, shown = read(peer, field, t, db=new_db)
        findings.expect(shown == right, f"{field} past the fork, with the new db, works", reply)
        reply, _ = read(peer, field, t, db=old_db)
        findings.control(reply.status == 410, f"{field} with the old db is refused", reply)

    for field, right in [("asOf", ["kept"]), ("minT", ["kept", *NEW]), ("from", ["kept", *NEW])]:
        reply, shown = read(peer, field, fork, db=new_db)
        findings.expect(shown == right, f"{field} at the fork, with the new db, works", reply)
        reply, shown = read(peer, field, fork)
        holds = shown == right if field == "asOf" else reply.code == "lost-history"
        findings.expect(holds, f"{field} at the fork needs db only if the read goes on past it", reply)


def main() -> None:
    findings = Findings()
    with tempfile.TemporaryDirectory(prefix="varve-check-") as scratch:
        backup, restored = Path(scratch, "backup"), Path(scratch, "restored")
        with cluster() as parent:
            peer = parent.peers()[0]
            peer.ok("transact", data=[attribute("payment/id", "string")])
            kept = pay(peer, "kept")
            cli("backup", "--dir", parent.folder, "--to", backup)
            pay(peer, "lost-1", "lost-2", "lost-3")
        db = new_identity(cli("restore", "--from", backup, "--dir", restored, "--port", 0))
        with cluster(folder=restored) as child:
            check(findings, child.peers()[0], kept["t"], kept["db"], db)
            log = cli("log", "--dir", restored, "--from", 1, "--limit", 1, "--all", "--db", db, check=False)
            whole = log.returncode == 0 and all(name in log.stdout for name in NEW)
            findings.expect(whole, "varve log --all pages across the fork", log.stderr)
    findings.finish()


if __name__ == "__main__":
    run(main)
