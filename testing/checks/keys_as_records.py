#!/usr/bin/env python3
"""A query with `:keys` fills a record or is refused. It never gives null for a column that it has."""

from host_support import compiled, java, scratch, with_varve
from http_support import Findings, run

FILLED = "Line[number=C-1, reserve=4000]"
KEYS = ["number reserve", "number amount", "claim/number claim/reserve", "number claim/reserve"]


def main() -> None:
    findings = Findings()
    with scratch() as folder:
        classes = with_varve(compiled("KeysAsRecords", folder))
        ended, said = java(classes, "KeysAsRecords", folder / "db", *KEYS)
    findings.control(ended and said[:2] == [FILLED, "refused"], "plain names fill or are refused", said)
    for keys, record in zip(KEYS[2:], said[2:]):
        findings.expect(record in (FILLED, "refused"), f":keys {keys}", record)
    findings.finish()


if __name__ == "__main__":
    run(main)
