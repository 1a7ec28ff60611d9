#!/usr/bin/env python3
"""A total takes each fact, branch or given row once, or is `invalid` (P374). Four claims each have a reserve of 100."""

from decimal import Decimal

from http_support import Findings, run
from queries_support import ask, database
from varve import attribute

SCHEMA = [attribute("c/n", "long", unique="identity"), attribute("c/r", "bigdec"), attribute("c/late", "boolean")]
SCHEMA += [attribute("c/type", "ref"), attribute("c/kind", "string"), attribute("t/name", "string")]
CLAIMS = [{"db/id": name, "t/name": name} for name in "ab"] + [
    {"c/n": n, "c/r": "100", "c/late": n == 1, "c/type": name, "c/kind": name} for n, name in enumerate("aaab", 1)
]
PCT = """[[(pct ?c ?k ?x) [?c :c/r ?r] [(* ?r ?k) ?x]]
 [(sur ?c ?x) [?c :c/n] (pct ?c 0.1M ?x)] [(sur ?c ?x) [?c :c/late true] (pct ?c %s ?x)]]"""
SURCHARGE = "[:find (sum ?x) . :with ?c :in $ % :where (sur ?c ?x)]"
TOTAL = "[:find (sum ?x) . :in $ %s :where %s]"
FEES = [["a", 5], ["b", 7]]
OURS = (
    "[[(ours ?c) [?c :c/n]] [(numbered ?n) [?c :c/kind _] [?c :c/n ?n]] [(numbered ?n) [?c :c/late true] [?c :c/n ?n]]]"
)
NAMED = [["c/n", n] for n in (1, 2, 3, 4)]
# Whether it is a control, the total, the query and its arguments.
CASES = [
    (True, 51, SURCHARGE, PCT % "0.11M"),
    (False, 50, SURCHARGE, PCT % "0.1M"),
    (True, 22, TOTAL % ("$f", "[?c :c/kind ?s] [$f ?s ?x]"), FEES),
    (False, 22, TOTAL % ("$f", "[?c :c/type ?t] [?t :t/name ?s] [$f ?s ?x]"), FEES),
    (True, 20, TOTAL % ("%", "(ours ?c) [(ground 5) ?x]"), OURS),
    (False, 20, TOTAL % ("%", "(numbered ?n) [(ground 5) ?x]"), OURS),
    (True, 20, TOTAL % ("[?c ...]", "[?c :c/r] [(ground 5) ?x]"), NAMED),
    (False, 20, TOTAL % ("[?c ...]", "[(missing? $ ?c :t/name)] [(ground 5) ?x]"), NAMED),
]


def check() -> None:
    findings = Findings()
    with database(SCHEMA, CLAIMS) as (_, peer):
        for is_control, total, query, argument in CASES:
            reply = ask(peer, query, argument)
            holds = " would count " in str(reply.body) if reply.code else Decimal(reply.result) == total
            (findings.control if is_control else findings.expect)(holds, f"{query} is {total} or refused", reply)
    findings.finish()


run(check)
