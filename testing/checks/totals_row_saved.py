#!/usr/bin/env python3
"""A spreadsheet's row of totals is never saved as an entity. The file is refused whole, or the row is left out."""

from decimal import Decimal

from http_support import Findings, run
from loading_support import desk
from varve import attribute

NAMES = ("number", "status", "reserve")
ROWS = "number,status,reserve\nC-1,open,100.50\nC-2,open,200.25\nC-3,closed,50.00\n"
CASES = {
    "none": ("no totals", "", True),
    "bare": ('totals with no label, and no "key"', ",,350.75\n", False),
    "beside": ('a label in another column, and no "key"', ",Total,350.75\n", False),
    "label": ("a label in the key's column", "Total,,350.75\n", True),
    "gap": ("the same after an empty row", ",,\nGrand Total,,350.75\n", True),
    "german": ("the same in German", "Gesamtergebnis,,350.75\n", True),
}


def main() -> None:
    findings = Findings()
    with desk() as at:
        for space, (what, last, has_key) in CASES.items():
            at.define(
                attribute(f"{space}/number", "string", unique="identity"),
                attribute(f"{space}/status", "string"),
                attribute(f"{space}/reserve", "bigdec"),
            )
            mapping = {"columns": {name: f"{space}/{name}" for name in NAMES}}
            done = at.load(ROWS + last, mapping | ({"key": "number"} if has_key else {}))
            saved = at.records(space, *NAMES)
            total = sum(Decimal(str(row[2])) for row in saved)
            seen = f"{len(saved)} claims, with reserves of {total}; {done}"
            is_right = len(saved) == 3 and total == Decimal("350.75")
            if last:
                findings.expect(done.refused or is_right, what, seen)
            else:
                findings.control(is_right, what, seen)
        at.define(attribute("psql/number", "string", unique="identity"))
        done = at.load("psql/number\nC-1\nC-2\nC-3\n(3 rows)\n")
        saved = at.records("psql", "number")
        findings.expect(done.refused or len(saved) == 3, "psql's footer under one column", f"{saved}; {done}")
    findings.finish()


if __name__ == "__main__":
    run(main)
