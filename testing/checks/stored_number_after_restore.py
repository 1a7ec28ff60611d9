#!/usr/bin/env python3
"""A restored database answers, with no `db`, a query whose transaction numbers all come from its own stored facts."""

from host_support import scratch
from http_support import Findings, post, run
from varve import attribute, cli, cluster

SMALL = ("--storage", 1, "--transactors", 1, "--peers", 1)
WHO = "[(t->tx ?t) ?tx] [?tx :db/txUser ?who]"
RULE = "[[(author ?t ?who) %s]]" % WHO


def main() -> None:
    findings = Findings()
    with scratch() as files:
        with cluster(*SMALL) as parent:
            peer = parent.peers()[0]
            schema = [attribute("doc/name", "string"), attribute("doc/approvedT", "long")]
            early = peer.ok("transact", data=schema, user="alice")["t"]
            cli("backup", "--dir", parent.folder, "--to", files / "backup")
        cli("restore", "--from", files / "backup", "--dir", files / "restored", "--port", 0, "--storage", 1)
        with cluster(folder=files / "restored") as child:
            peer = child.peers()[0]
            t = peer.ok("transact", data=[{"db/ident": "doc/new"}], user="bob")["t"]
            db = peer.ok("transact", data=[{"doc/name": "d", "doc/approvedT": t}], user="carol")["db"]
            for record, what, query, args, right in [
                (findings.control, "a stored number", f"?who :where [?d :doc/approvedT ?t] {WHO}", [], [["bob"]]),
                (
                    findings.control,
                    "a stored number, by a rule",
                    "?who :in $ % :where [?d :doc/approvedT ?t] (author ?t ?who)",
                    [RULE],
                    [["bob"]],
                ),
                (
                    findings.control,
                    "an early number, by that rule",
                    f"?who :in $ % :where (author {early} ?who)",
                    [RULE],
                    [["alice"]],
                ),
                (
                    findings.expect,
                    "a stored number that has an unused default of 0",
                    f"?who :where [?d :doc/name] [(get-else $ ?d :doc/approvedT 0) ?t] {WHO}",
                    [],
                    [["bob"]],
                ),
                (
                    findings.expect,
                    "a stored and an early number, by one rule",
                    f"?first ?who :in $ % :where (author {early} ?first) [?d :doc/approvedT ?t] (author ?t ?who)",
                    [RULE],
                    [["alice", "bob"]],
                ),
                (
                    findings.expect,
                    "the transaction before a fact's, or a default",
                    "?who :where (or-join [?at] (and [_ :doc/name _ ?x] [(tx->t ?x) ?at]) [(ground 1) ?at]) [(> ?at 1)] [(dec ?at) ?t] "
                    + WHO,
                    [],
                    [["bob"]],
                ),
                (
                    findings.control,
                    "entid of a new ident",
                    "?k :where [(entid $ :doc/new) ?e] [?e :db/ident ?k]",
                    [],
                    [["doc/new"]],
                ),
            ]:
                known = post(peer, "query", query=f"[:find {query}]", args=args, db=db)
                findings.control(known.result == right, f"{what}, with db", known)
                bare = post(peer, "query", query=f"[:find {query}]", args=args)
                record(bare.result == right, f"{what}, with no db", bare)
    findings.finish()


if __name__ == "__main__":
    run(main)
