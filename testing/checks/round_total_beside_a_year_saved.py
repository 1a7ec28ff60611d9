#!/usr/bin/env python3
"""A last row whose key is a word among numbered keys, and whose amount is the sum of the others, is a fault (W398),
though it also has a year or an average. The control has no such column."""

from http_support import Findings, run
from loading_support import desk
from varve import attribute

ROWS = ["c/n,c/s,c/a", "C-1,open,15000", "C-2,paid,27000", "C-3,paid,3000", "C-4,paid,12000", "Grand Total,All,57000"]


def check() -> None:
    findings = Findings()
    with desk() as live:
        numbers = [attribute("c/a", "bigdec"), attribute("c/q", "long")]
        live.define(attribute("c/n", "string", unique="identity"), attribute("c/s", "string"), *numbers)
        for judge, what, more in (
            (findings.control, "a total alone", [""] * 6),
            (findings.expect, "a total with its year", [",c/q"] + [",2024"] * 5),
            (findings.expect, "a total with average days", [",c/q", ",10", ",20", ",60", ",30", ",30"]),
        ):
            done = live.load("".join(f"{row}{end}\n" for row, end in zip(ROWS, more, strict=True)))
            judge(done.refused, f"{what} is refused", done)
    findings.finish()


run(check)
