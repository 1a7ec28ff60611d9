#!/usr/bin/env python3
"""A query that was answered as of t gets the same answer as of t, whatever happens to the schema later.

docs/reference/promises.md allows two exceptions, for rights and for a new release. Neither is at work here.

The first trigger is a rename of an ident to a name that a report uses as a label in a branch. The second makes an
attribute many-valued that was created after the basis. The controls are the same changes, of an ident and an
attribute that the reports do not name. A report that is `invalid` both before and after passes.
"""

from http_support import Findings, run
from queries_support import ask, database
from varve import attribute

SCHEMA = [
    attribute("claim/number", "string", unique="identity"),
    attribute("claim/stage", "ref"),
    attribute("claim/reserve", "bigdec"),
    {"db/ident": "stage/new"},
    {"db/ident": "stage/paid"},
]
CLAIMS = [
    {"claim/number": "C1", "claim/reserve": "100.00", "claim/stage": ":stage/new"},
    {"claim/number": "C2", "claim/reserve": "20.00", "claim/stage": ":stage/paid"},
    {"claim/number": "C3", "claim/reserve": "3.00"},
]
LATER = [attribute("claim/salvage", "bigdec"), attribute("claim/other", "bigdec")]
BASIS = 2
REPORTS = {
    "reserves by stage": """[:find ?stage (sum ?r) :with ?c :where [?c :claim/reserve ?r]
        (or-join [?c ?stage] [?c :claim/stage ?stage]
                             (and [(missing? $ ?c :claim/stage)] [(ground :stage/unassigned) ?stage]))]""",
    "reserves net of salvage": """[:find (sum ?net) . :with ?c :where [?c :claim/reserve ?r]
        [(get-else $ ?c :claim/salvage 0) ?s] [(- ?r ?s) ?net]]""",
}
UNRELATED = [{"db/id": ":stage/paid", "db/ident": "stage/settled"}, {"db/id": ":claim/other", "db/cardinality": "many"}]
RELATED = [
    {"db/id": ":stage/new", "db/ident": "stage/unassigned"},
    {"db/id": ":claim/salvage", "db/cardinality": "many"},
]


def check() -> None:
    findings = Findings()
    with database(SCHEMA, CLAIMS, LATER) as (_, peer):
        first = {name: ask(peer, query, asOf=BASIS) for name, query in REPORTS.items()}
        for name, reply in first.items():
            findings.control(reply.status == 200 or reply.code == "invalid", f"{name}: {reply}", reply)
        for changes, judge in [(UNRELATED, findings.control), (RELATED, findings.expect)]:
            t = peer.ok("transact", data=changes, timeoutMs=60_000)["t"]
            for name, query in REPORTS.items():
                reply = ask(peer, query, asOf=BASIS, minT=t)
                same = (reply.status, reply.result) == (first[name].status, first[name].result)
                judge(same, f"{name} as of {BASIS} is the same after transaction {t}", reply)
    findings.finish()


run(check)
