#!/usr/bin/env python3
"""Two URIs that differ only in the case of a host or an escape are two values to the writer's look-ups too.

docs/guide/data-model.md, db/unique: "No two entities have the same value." docs/guide/transactions.md: a function
computes its operations from the database that the transaction follows.

Each transaction names two such URIs. In each control they differ in a letter of the path instead.
"""

from http_support import Findings, post, run, write
from varve import attribute, cluster
from writes_support import write_rules

PAIRS = {
    "control": ("https://files.example/a%2Fb", "https://files.example/a%2Fc"),
    "similar": ("https://files.example/a%2Fb", "https://files.example/a%2fb"),
}


def main() -> None:
    findings = Findings()
    with write_rules(), cluster("--peers", 1) as running:
        (peer,) = running.peers()

        def saved(data: list) -> None:
            reply = write(peer, data)
            if reply.status != 200:
                raise RuntimeError(f"{data} gave {reply}")

        def names(a: str, v: object) -> list[str]:
            """Reads the whole attribute, since a search for a unique value stops at one holder."""
            query = f"[:find ?name ?v :where [?e :{a} ?v] [?e :doc/name ?name]]"
            return sorted(name for name, held in post(peer, "query", query=query, sync=True).result if held == v)

        saved([attribute("doc/name", "string"), attribute("doc/status", "string")])
        for kind, (free, taken) in PAIRS.items():
            judge = findings.control if kind == "control" else findings.expect

            def refuses_duplicate(what: str, a: str, more: list) -> None:
                reply = write(peer, [{"doc/name": "new", a: free}, {"doc/name": "duplicate", a: taken}, *more])
                holders = names(a, taken)
                judge(reply.code == "conflict" and holders == ["old"], what, f"{reply}; {taken} is held by {holders}")

            a = f"{kind}/later"
            saved([attribute(a, "uri", index=True)])
            saved([{"doc/name": "old", a: taken}])
            saved([{"db/id": f":{a}", "db/unique": "value"}])
            refuses_duplicate("a duplicate is refused once its attribute has become unique", a, [])

            a = f"{kind}/always"
            saved([attribute(a, "uri", unique="value")])
            saved([{"db/ident": f":{kind}/terms", "doc/name": "old", a: taken}, {"doc/name": "deleted", a: free}])
            saved([["db/retractEntity", [a, free]]])
            refuses_duplicate("and in one that always was, beside a value that is free again", a, [])

            a = f"{kind}/declared"
            saved([attribute(a, "uri", index=True)])
            saved([{"doc/name": "old", a: taken}])
            refuses_duplicate("db/unique is refused beside a duplicate", a, [{"db/id": f":{a}", "db/unique": "value"}])

            a = f"{kind}/url"
            saved([attribute(a, "uri", unique="identity")])
            saved([{"doc/name": "first", a: free}, {"doc/name": "second", a: taken}])
            reply = write(peer, [["w/mark", "doc/status", kind, [a, free], [a, taken]]])
            marked = names("doc/status", kind)
            judge(
                marked == ["first", "second"],
                "a function resolves each to its own holder",
                f"{reply}; it marked {marked}",
            )
    findings.finish()


if __name__ == "__main__":
    run(main)
