#!/usr/bin/env python3
"""A date that was answered is not answered otherwise after a restore, even of an importing database."""

import time
from datetime import UTC, datetime
from pathlib import Path

from host_support import scratch
from http_support import Findings, Reply, post, run
from varve import Peer, attribute, cli, cluster, new_identity

SCHEMA = [attribute("claim/number", "string", unique="identity"), attribute("claim/reserve", "long")]
MIGRATED = [
    {"claim/number": "C-1", "claim/reserve": 1000},
    ["db/add", "db/tx", "db/txInstant", "2019-03-01T09:00:00Z"],
]


def reserve(peer: Peer, date: str, db: str | None = None) -> Reply:
    entity = ["claim/number", "C-1"]
    return post(peer, "pull", entity=entity, pattern=["claim/reserve"], asOf=date, timeoutMs=10_000, db=db)


def read_restored(backup: Path, folder: Path, date: str) -> Reply:
    db = new_identity(cli("restore", "--from", backup, "--dir", folder, "--port", 0))
    with cluster(folder=folder) as child:
        cli("import", "--dir", folder, "--finish", "--db", db, check=False)
        return reserve(child.peers()[0], date, db)


def main() -> None:
    findings = Findings()
    with scratch() as files:
        with cluster("--importing") as parent:
            peer = parent.peers()[0]
            peer.ok("transact", data=SCHEMA)
            peer.ok("transact", data=MIGRATED)
            cli("backup", "--dir", parent.folder, "--to", files / "before")
            cli("import", "--dir", parent.folder, "--finish")
            cli("backup", "--dir", parent.folder, "--to", files / "after")
            peer.ok("transact", data=[{"claim/number": "C-1", "claim/reserve": 9000}])
            time.sleep(1)
            date = datetime.now(UTC).isoformat()
            given = reserve(peer, date)
            findings.control(given.result == {"claim/reserve": 9000}, "the parent answers", given)
        for record, backup in [(findings.control, "after"), (findings.expect, "before")]:
            again = read_restored(files / backup, files / f"from-{backup}", date)
            record(
                again.code == "lost-history",
                f"from a backup made {backup} --finish, the date is lost-history",
                f"the parent gave {given}, and the restored database gives {again}",
            )
    findings.finish()


if __name__ == "__main__":
    run(main)
