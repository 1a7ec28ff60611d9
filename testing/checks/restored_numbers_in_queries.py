#!/usr/bin/env python3
"""A restored database refuses a lost transaction that a query names by `t->tx`, or in a rule."""

from host_support import scratch
from http_support import Findings, post, run
from varve import attribute, cli, cluster, new_identity

FIND = "[:find ?who . {} :where {} [?tx :db/txUser ?who]]"


def main() -> None:
    findings = Findings()
    with scratch() as files:
        with cluster() as parent:
            peer = parent.peers()[0]
            peer.ok("transact", data=[attribute("payment/id", "string")])
            cli("backup", "--dir", parent.folder, "--to", files / "backup")
            t = peer.ok("transact", data=[{"payment/id": "lost"}], user="alice")["t"]
        db = new_identity(cli("restore", "--from", files / "backup", "--dir", files / "restored", "--port", 0))
        with cluster(folder=files / "restored") as child:
            peer = child.peers()[0]
            peer.ok("transact", data=[{"payment/id": "new"}], user="bob", db=db)
            tx = 2**52 + t
            for record, what, query, args in [
                (findings.control, "its entity id as an argument", FIND.format(":in $ ?tx", ""), [tx]),
                (findings.expect, "t->tx of an argument", FIND.format(":in $ ?t", "[(t->tx ?t) ?tx]"), [t]),
                (findings.expect, "t->tx of a constant", FIND.format("", f"[(t->tx {t}) ?tx]"), []),
                (
                    findings.expect,
                    "its entity id in a rule",
                    FIND.format(":in $ %", "(it ?tx)"),
                    [f"[[(it ?tx) [(ground {tx}) ?tx]]]"],
                ),
            ]:
                known = post(peer, "query", query=query, args=args, db=db)
                findings.control(known.result == "bob", f"{what} works with the new db", known)
                bare = post(peer, "query", query=query, args=args)
                record(bare.code == "lost-history", f"{what} is lost-history with no db", f"alice made it, and {bare}")
    findings.finish()


if __name__ == "__main__":
    run(main)
