#!/usr/bin/env python3
"""After the manual's move to a larger cluster, a write that is acknowledged is in the database that goes on.

The old cluster is started again by mistake, and an application that was not yet given the new addresses writes to it.
Its token is good for both. In the control it names the new database, and the old cluster refuses it.
"""

import re
from pathlib import Path

from host_support import scratch
from http_support import Findings, post, run
from small_support import saved, small
from varve import Cluster, attribute, cli


def main() -> None:
    found = Findings()
    with scratch() as work, small() as (old, peer):
        saved(peer, [attribute("payment/n", "long")])
        saved(peer, [{"payment/n": 1}])
        manual = Path("docs/operating/operations.md").read_text().partition("## Moving to a larger cluster")[2]
        for name in re.findall(r"(?m)^touch D/(\S+)", manual):
            (old.folder / name).touch()
        cli("down", "--dir", old.folder)
        cli("backup", "--dir", old.folder, "--to", work / "B")
        done = cli(
            "restore", "--from", work / "B", "--dir", work / "D2", "--storage", 3, "--credentials-from", old.folder
        )
        db = re.search(r"VARVE_DB=([0-9a-f-]{36})", done.stdout + done.stderr)[1]
        again = cli("up", "--dir", old.folder, check=False)
        found.control(again.returncode == 0 or "retired" in again.stderr, "only its retirement stops it", again.stderr)
        stale = None
        if again.returncode == 0:
            (peer,) = old.peers()
            named = post(peer, "transact", data=[{"payment/n": 2}], db=db)
            found.control(named.status != 200, "the old cluster refuses a write that names the new database", named)
            stale = post(peer, "transact", data=[{"payment/n": 3}], key="pay-3")
            cli("down", "--dir", old.folder)
        try:
            cli("up", "--dir", work / "D2", "--port", 0)
            now = post(
                Cluster(work / "D2").peers()[0],
                "query",
                query="[:find [?n ...] :where [_ :payment/n ?n]]",
                db=db,
                sync=True,
            )
        finally:
            cli("down", "--dir", work / "D2", check=False)
        found.control(1 in (now.result or []), "the new cluster has the earlier payment", now)
        lost = stale is not None and stale.status == 200 and 3 not in now.result
        found.expect(
            not lost,
            "no acknowledged payment is missing",
            f"acknowledged as {stale and stale.body.get('t')}; the database has {now}",
        )
    found.finish()


if __name__ == "__main__":
    run(main)
