#!/usr/bin/env python3
"""Extracts that are read together by the manual's rule give each claim once, and no value that is withheld.

A whole extract ends at t. A fact is then withheld. The next extract goes to a new folder, as for a lost one, since t
and as of t. It must be refused, or its rows must replace the earlier ones. In the control it ends after the withholding.
It needs duckdb, from VARVE_SQL_PYTHON or ~/.varve/sql.
"""

import os
import subprocess
from pathlib import Path

from host_support import scratch
from http_support import Findings, run
from rights_support import enable_rights
from small_support import saved, small
from storage_support import said
from varve import attribute, cli

PYTHON = os.environ.get("VARVE_SQL_PYTHON", Path.home() / ".varve/sql/bin/python")
BOOKS = """
import duckdb, sys
files = [f"{folder}/*/claim/*.parquet" for folder in sys.argv[1:]]
print(duckdb.sql(f'''SELECT number, card, reserve FROM read_parquet({files}, union_by_name = true)
  QUALIFY _t = max(_t) OVER (PARTITION BY _id) AND NOT _deleted ORDER BY ALL''').fetchall())
"""


def main() -> None:
    found = Findings()
    with scratch() as work, small() as (running, peer):
        saved(
            peer,
            [
                attribute("claim/number", "string"),
                attribute("claim/card", "string"),
                attribute("claim/reserve", "long"),
            ],
        )
        enable_rights(running)
        last = saved(peer, [{"db/id": "c", "claim/number": "C-1", "claim/card": "4111", "claim/reserve": 100}])
        t = last["t"]
        cli("extract", "--dir", running.folder, "--to", work / "first")
        saved(peer, [["db/withhold", last["tempids"]["c"], "claim/card", t]])
        for name, to, judge in (("control", t + 1, found.control), ("same", t, found.expect)):
            line = ("--to", work / name, "--since", f"{t}@{last['db']}", "--as-of", to, "--decimal", "*=default")
            done = cli("extract", "--dir", running.folder, *line, check=False)
            books = done.returncode or subprocess.run(
                [PYTHON, "-c", BOOKS, work / "first", work / name], capture_output=True, text=True
            )
            holds = name == "same" if done.returncode else books.stdout.strip() == "[('C-1', None, 100)]"
            judge(holds, f"since {t} and as of {to}, the claim has one row", said(done if done.returncode else books))
    found.finish()


if __name__ == "__main__":
    run(main)
