#!/usr/bin/env python3
"""A row of totals in CSV is a fault, however its key is written. The control has a word among numbered keys."""

from http_support import Findings, run
from loading_support import desk
from varve import attribute

NUMBERED = ["C-1,open,15000", "C-2,paid,27000", "C-3,paid,3000", "C-4,paid,12000"]
WORDS = ["north,open,15000", "south,paid,27000", "east,paid,3000", "west,paid,12000"]
TOTAL = "Grand Total,All,57000"


def check() -> None:
    findings = Findings()
    with desk() as live:
        live.define(attribute("c/n", "string", unique="identity"), attribute("c/s", "string"))
        live.define(attribute("c/a", "bigdec"))
        for judge, what, rows in (
            (findings.control, "under numbered keys", [*NUMBERED, TOTAL]),
            (findings.expect, "under keys that are all words", [*WORDS, TOTAL]),
            (findings.expect, "after another word", [*NUMBERED[:3], "UNKNOWN,paid,12000", TOTAL]),
            (findings.expect, "with a year in its key", [*NUMBERED, "Total 2024,All,57000"]),
            (findings.expect, "in the first row", [TOTAL, *NUMBERED]),
        ):
            done = live.load("".join(f"{row}\n" for row in ["c/n,c/s,c/a", *rows]))
            judge(done.refused, f"a total {what} is refused", done)
    findings.finish()


run(check)
