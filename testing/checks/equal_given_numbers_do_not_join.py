#!/usr/bin/env python3
"""Two inputs that share a variable join if they are the same number, such as 500 and 500.00, or the query is `invalid`.

docs/guide/queries.md: an input that meets only other inputs can be "a value of their type, or its text", and "a number
that is only compared" may be any number. A table of loadings by deductible is joined with one deductible.

The first trigger is a further comparison with a stored amount, which every claim passes. Its control leaves that out.
The second trigger is a table that is written as a rule of two bodies. Its control is the same rule with one body.
"""

from http_support import Findings, run
from queries_support import ask, database
from varve import attribute

SCHEMA = [attribute("claim/number", "string", unique="identity"), attribute("claim/loss", "bigdec")]
CLAIMS = [{"claim/number": "C1", "claim/loss": "9000.00"}]
TABLE = [["500.00", "low"], ["1000.00", "high"]]
OVER = "[?c :claim/loss ?loss] [(> ?loss ?deductible)]"
BANDS = "[:find [?band ...] :in $ %s :where [?c :claim/number] %s %s]"
LOW = "[(band ?d ?band) [(ground 500.00M) ?d] [(ground :low) ?band]]"
HIGH = "[(band ?d ?band) [(ground 1000.00M) ?d] [(ground :high) ?band]]"

# What it is, the inputs, the clause that joins, and the arguments.
COMPARED = [
    ("a list of tuples", "$table ?deductible", "[$table ?deductible ?band]", [TABLE, 500]),
    ("a relation", "[[?deductible ?band]] ?deductible", "", [TABLE, 500]),
    ("a table in the query", "?deductible", "[(ground [[500 :low] [1000 :high]]) [[?deductible ?band]]]", ["500"]),
    (
        "two lists of tuples",
        "$table $chosen",
        "[?c :claim/number ?n] [$chosen ?n ?deductible] [$table ?deductible ?band]",
        [TABLE, [["C1", 500]]],
    ),
]


def check() -> None:
    findings = Findings()
    with database(SCHEMA, CLAIMS) as (_, peer):
        for what, inputs, join, args in COMPARED:
            reply = ask(peer, BANDS % (inputs, join, ""), *args)
            findings.control(reply.result == ["low"], f"{what} has the band of 500", reply)
            reply = ask(peer, BANDS % (inputs, join, OVER), *args)
            findings.expect(reply.result == ["low"] or reply.code == "invalid", f"{what}, beside a comparison", reply)
        for what, inputs, call, args in [
            ("the argument 500", "% ?deductible", "(band ?deductible ?band)", [500]),
            ("the constant 500", "%", "(band 500 ?band)", []),
        ]:
            reply = ask(peer, BANDS % (inputs, call, ""), f"[{LOW}]", *args)
            findings.control(reply.result == ["low"], f"a rule of one body has the band of {what}", reply)
            reply = ask(peer, BANDS % (inputs, call, ""), f"[{LOW} {HIGH}]", *args)
            findings.expect(
                reply.result == ["low"] or reply.code == "invalid", f"a rule of two bodies, with {what}", reply
            )
    findings.finish()


run(check)
