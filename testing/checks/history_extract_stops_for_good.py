#!/usr/bin/env python3
"""Once an attribute has gone from many values to one, no `extract --history` can be made again, of any table.

extract.md: "With `--history`, each table has every version of each row". data-model.md allows the change of cardinality.
"""

import tempfile
from pathlib import Path

from backup_support import commit
from http_support import Findings, many, run
from storage_support import said
from varve import attribute, cli, cluster


def check() -> None:
    findings = Findings()
    with tempfile.TemporaryDirectory() as name, cluster("--storage", 1, "--peers", 1, "--transactors", 1) as running:
        peer = running.peers()[0]

        def save(*data: object) -> None:
            reply = commit(peer, list(data))
            assert reply.status == 200, reply

        def history(folder: str):
            return cli("extract", "--dir", running.folder, "--to", Path(name, folder), "--history", check=False)

        save(attribute("claim/number", "string", unique="identity"), many("claim/adjuster", "string"))
        save(attribute("payment/amount", "bigdec"))
        save({"claim/number": "C-1", "claim/adjuster": ["ann", "bob"]}, {"payment/amount": "100.00"})
        save(["db/retract", ["claim/number", "C-1"], "claim/adjuster", "bob"])
        before = history("before")
        findings.control(before.returncode == 0, "the history is extracted before the change", said(before))
        save(["db/add", ":claim/adjuster", "db/cardinality", ":db.cardinality/one"])
        after = history("after")
        tables = sorted({file.parent.name for file in Path(name, "after").glob("0*/*/*.parquet")})
        findings.expect({"claim", "payment"} <= set(tables), "the history is extracted after it", said(after))
    findings.finish(f"exit {after.returncode} and {len(tables)} tables after the change")


if __name__ == "__main__":
    run(check)
