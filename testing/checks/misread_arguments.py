#!/usr/bin/env python3
"""An empty map, a list of two refs and a word of digits are read as what they are, or are refused.

Each case has a control that differs only in the value.
"""

import json

from http_support import Findings, many, post, run, write
from varve import attribute, cli, cluster

SCHEMA = [
    attribute("claim/number", "string", unique="identity"),
    attribute("claim/zip", "string"),
    many("form/fields", "ref"),
]
PAIRS = "[:find ?k ?v :in $ [[?k ?v] ...]]"
BY_PREFIX = "[:find [?n ...] :in $ ?p :where [?c :claim/zip ?z] [(subs ?z 0 2) ?s] [(= ?s ?p)] [?c :claim/number ?n]]"
BY_ANY_VALUE = "[:find [?n ...] :in $ ?v :where [?c _ ?v] [?c :claim/number ?n]]"


def main() -> None:
    findings = Findings()
    with cluster("--peers", 1, "--transactors", 1, "--storage", 1) as running:
        (peer,) = running.peers()
        write(peer, SCHEMA)
        write(peer, [{"claim/number": "C-1", "claim/zip": "90210"}, {"claim/number": "C-2", "claim/zip": "02134"}])

        one = post(peer, "query", query=PAIRS, args=[{"a": 1}])
        findings.control(one.result == [["a", 1]], "a map binds as pairs", one)
        none = post(peer, "query", query=PAIRS, args=[{}])
        findings.expect(none.result == [], "an empty map binds as no pairs", none)

        def fields(form: str, *given: str) -> tuple[bool, str]:
            saved = write(peer, [{"claim/number": form, "form/fields": list(given)}])
            read = post(peer, "pull", entity=["claim/number", form], pattern=[{"form/fields": ["db/ident"]}])
            return saved.code == "invalid" or len(
                (read.result or {}).get("form/fields", [])
            ) == 2, f"{saved.status}, {read}"

        holds, seen = fields("F-1", ":claim/zip", ":db/ident")
        findings.control(holds, "two refs, with the unique attribute last", seen)
        holds, seen = fields("F-2", ":db/ident", ":claim/zip")
        print(f"       documented: the same two refs in the other order give {seen}")

        def asked(query: str, word: str) -> object:
            done = cli("query", "--dir", running.folder, query, word, check=False)
            return "refused" if done.returncode else json.loads(done.stdout)["result"]

        for what, query, plain, digits in (
            ("a prefix", BY_PREFIX, "02", "90"),
            ("any value", BY_ANY_VALUE, "02134", "90210"),
        ):
            found = asked(query, plain)
            findings.control(found == ["C-2"], f"varve query by {what}, with {plain}", found)
            print(
                f"       documented: with {digits} it gives {asked(query, digits)}, and with quotes {asked(query, json.dumps(digits))}"
            )
    findings.finish()


if __name__ == "__main__":
    run(main)
