#!/usr/bin/env python3
"""Keys that a spreadsheet has rounded are a fault, and merge no rows. The control's exponent has its plus."""

from http_support import Findings, run
from loading_support import desk
from varve import attribute


def check() -> None:
    findings = Findings()
    with desk() as live:
        live.define(attribute("c/n", "string", unique="identity"), attribute("c/a", "long"))
        for judge, key in (
            (findings.control, "4.00123E+16"),
            (findings.expect, "4,00123E16"),
            (findings.expect, "4.00123E12"),
        ):
            done = live.load(f'c/n,c/a\n"{key}",1\n"{key}",1\n')
            judge(done.refused, f"the key {key} is refused", done)
    findings.finish()


run(check)
