#!/usr/bin/env python3
"""A file with RFC 4180's quoting loads exactly, with tabs or bars as with commas (docs/guide/csv.md).

The texts are what DuckDB 1.5 (which quotes a cell with #) and sqlite3 -csv (a cell with a blank) write.
Each control is the same export with commas.
"""

from http_support import Findings, run
from loading_support import desk
from varve import attribute

DUCKDB = ('id,text\nA-1,"Unit #7"\nA-2,High Road\n', [("A-1", "Unit #7"), ("A-2", "High Road")])
SQLITE = ('id,text\nA-1,"Ann Lee"\nA-2,Bob\n', [("A-1", "Ann Lee"), ("A-2", "Bob")])


def main() -> None:
    findings = Findings()
    with desk() as at:
        for writer, (text, rows) in {"duckdb": DUCKDB, "sqlite": SQLITE}.items():
            for name, separator in {"commas": ",", "tabs": "\t", "bars": "|"}.items():
                space = f"{writer}-{name}"
                at.define(attribute(f"{space}/id", "string", unique="identity"), attribute(f"{space}/text", "string"))
                mapping = {"key": "id", "columns": {"id": f"{space}/id", "text": f"{space}/text"}}
                done = at.load(text.replace(",", separator), mapping)
                judge = findings.control if separator == "," else findings.expect
                judge(at.records(space, "id", "text") == rows, f"{writer} with {name}", str(done))
    findings.finish()


if __name__ == "__main__":
    run(main)
