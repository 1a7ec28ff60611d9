#!/usr/bin/env python3
"""A .tsv file is loaded with all its rows, or refused.

Tab-separated text has no quoting, and `psql -A` writes none. A cell that starts with a quote must not silently
take in the rows up to the next cell that ends with one. The control has no such first cell.
"""

import subprocess

from http_support import Findings, run
from key_store_support import PG, postgres, small_cluster
from varve import attribute, cli

NOTES = ['"Roof is gone, he said', "Cellar flooded", "Fence down", 'Dent of 3"', "Window broken"]


def check() -> None:
    found = Findings()
    with small_cluster() as varve, postgres() as source:
        peer = varve.peers()[0]
        peer.ok(
            "transact", data=[attribute("claim/number", "string", unique="identity"), attribute("claim/note", "string")]
        )

        def load(prefix: str, notes: list[str]) -> tuple[bool, dict[str, str]]:
            rows = {f"{prefix}-{i}": note for i, note in enumerate(notes, 1)}
            values = ", ".join(f"('{number}', '{note}')" for number, note in rows.items())
            file = varve.folder / f"{prefix}.tsv"
            export = [
                PG / "psql",
                "-h127.0.0.1",
                f"-p{source.port}",
                "-Upostgres",
                "-XA",
                "-F\t",
                "-Pfooter=off",
                "-o",
                file,
            ]
            subprocess.run(
                [*export, "-c", f'SELECT * FROM (VALUES {values}) v ("claim/number", "claim/note")'], check=True
            )
            done = cli("import", "--dir", varve.folder, "--key", prefix, file, check=False)
            print(f"exit {done.returncode}: {' '.join((done.stdout + done.stderr).split())[-160:]}")
            query = "[:find ?number ?note :where [?c :claim/number ?number] [?c :claim/note ?note]]"
            saved = {n: note for n, note in peer.ok("query", query=query, sync=True)["result"] if n.startswith(prefix)}
            return saved == rows if done.returncode == 0 else not saved, saved

        holds, saved = load("A", [NOTES[0][1:], *NOTES[1:]])
        found.control(holds and len(saved) == len(NOTES), "five rows load", saved)
        holds, saved = load("B", NOTES)
        found.expect(holds, "five rows load, or none, when one note starts with a quote", saved)
    found.finish(f"{len(saved)} of {len(NOTES)} rows were saved")


run(check)
