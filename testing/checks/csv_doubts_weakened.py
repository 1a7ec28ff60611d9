#!/usr/bin/env python3
"""A row that is the sum of the others and unlike them is a fault, and so are quotes that seem to be text beside tabs
(docs/guide/csv.md). The controls have an amount that is not round, and a quotation in one column alone."""

from http_support import Findings, run
from loading_support import desk
from varve import attribute

TOTALS = "c/n,c/s,c/a\nC-1,open,15000\nC-2,paid,27000\nC-3,paid,3000\nC-4,paid,{}\nGrand Total,All,{}\n"
QUOTES = 'c/n\tc/s\tc/u\nD-1\t"not my fault"\t{}\nD-2\tnone\tnone\n'


def check() -> None:
    findings = Findings()
    with desk() as live:
        texts = [attribute("c/s", "string"), attribute("c/u", "string")]
        live.define(attribute("c/n", "string", unique="identity"), attribute("c/a", "bigdec"), *texts)
        for judge, what, text in (
            (findings.control, "a total of 57001", TOTALS.format(12001, 57001)),
            (findings.expect, "a total of 57000", TOTALS.format(12000, 57000)),
            (findings.control, "one quotation", QUOTES.format("none")),
            (findings.expect, "two quotations", QUOTES.format('"call me back"')),
        ):
            done = live.load(text)
            judge(done.refused, f"{what} is refused", done)
    findings.finish()


run(check)
