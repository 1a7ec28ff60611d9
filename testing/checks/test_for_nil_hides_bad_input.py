#!/usr/bin/env python3
"""A test such as `some?` excuses only the value that it tests for. Any other input that does not fit is `invalid`.

docs/guide/queries.md: an input "has to fit every clause that uses it", except for "a value that the query tests for".
An optional filter is nil when it is off, and `[(some? ?x)]` guards its use. A malformed date, amount or ident is not
nil, so it must be refused as it is without the guard. A renamed ident must be found in the past, as it is without it.
In the same way `[(number? ?x)]` must not hide a division by a stored zero.

The controls are each query with a good input, and with the bad input but no guard.
"""

from decimal import Decimal

from http_support import Findings, run
from queries_support import ask, claims, database
from varve import attribute

SCHEMA = [
    attribute("claim/number", "string", unique="identity"),
    attribute("claim/loss", "date"),
    attribute("claim/stage", "ref"),
    attribute("claim/reserve", "bigdec"),
    {"db/ident": "stage/paid"},
]
CLAIMS = [
    {"claim/number": "C1", "claim/loss": "2024-01-31", "claim/stage": ":stage/paid", "claim/reserve": "100.00"},
    {"claim/number": "C2", "claim/loss": "2024-02-29", "claim/stage": ":stage/paid", "claim/reserve": "0.00"},
]
RENAME = [{"db/id": ":stage/paid", "db/ident": "stage/settled"}]
BOTH = ["C1", "C2"]
GUARD = "[(some? ?x)]"
BEFORE = claims("[?x]", "[?c :claim/loss ?l] (or-join [?l ?x] [(nil? ?x)] (and %s [(< ?l ?x)]))")
STAGE = claims("[?x]", "(or-join [?c ?x] [(nil? ?x)] (and %s [?c :claim/stage ?x]))")
TAXED = "[:find (sum ?y) . :with ?n :in $ [[?n ?x]] :where [_ :claim/number ?n] %s [(* ?x 1.2M) ?y]]"
SHARE = claims(
    "?x", "[?c :claim/reserve ?r] (or-join [?r ?x ?y] (and %s [(/ ?x ?r) ?y]) (and [(= ?x :none)] [(ground 0) ?y]))"
)


def check() -> None:
    findings = Findings()
    with database(SCHEMA, CLAIMS, RENAME) as (_, peer):
        for query, good in [(BEFORE, "2024-06-01"), (BEFORE, None), (STAGE, ":stage/paid")]:
            reply = ask(peer, query % GUARD, [good])
            findings.control(reply.result == BOTH, f"the filter {good} finds both claims", reply)
        reply = ask(peer, TAXED % GUARD, [["C1", "10.00"], ["C2", "1000.00"], ["C3", None]])
        findings.control(Decimal(reply.result or 0) == 1212, "good amounts and a nil make 1212", reply)

        for what, query, guard, arg in [
            ("an instant for a date", BEFORE, GUARD, ["2024-06-01T00:00:00Z"]),
            ("a date as 01/06/2024", BEFORE, GUARD, ["01/06/2024"]),
            ("a misspelt ident", STAGE, GUARD, [":stage/piad"]),
            ("an amount as 1,000.00 in a total", TAXED, GUARD, [["C1", "10.00"], ["C2", "1,000.00"]]),
            ("a division by a stored zero", SHARE, "[(number? ?x)]", 50),
        ]:
            reply = ask(peer, query % "", arg)
            findings.control(reply.code == "invalid", f"{what} is invalid", reply)
            reply = ask(peer, query % guard, arg)
            findings.expect(reply.code == "invalid", f"{what} is invalid beside {guard}", reply)

        for guard, judge in [("", findings.control), (GUARD, findings.expect)]:
            reply = ask(peer, STAGE % guard, [":stage/settled"], asOf=2)
            judge(
                reply.result == BOTH or reply.code == "invalid",
                f"a stage's new name finds both in the past {guard}",
                reply,
            )
    findings.finish()


run(check)
