#!/usr/bin/env python3
"""After a disaster, the dates that the backup does not cover are `lost-history`, wherever the directory's copy is put.

docs/operating/backup.md: "Later dates that the restored history does not cover, up to the restore, are `lost-history`".
A cluster on one machine is stopped, backed up, and its directory is copied away. It runs on, and acknowledges more.
The machine is lost. The copy is put back at the usual path, and given to `restore --credentials-from`.
In the control the same copy is put at another path.
"""

import shutil
import time
from datetime import UTC, datetime

from host_support import scratch
from http_support import Findings, post, run, write
from operator_support import NUMBERS, SCHEMA, new_identity, running, save
from storage_support import note
from varve import cli


def main() -> None:
    found = Findings()
    with scratch() as work:
        home, backup, copy = work / "D", work / "B", work / "elsewhere"
        with running(home, "--port", 0, "--storage", 1) as peer:
            write(peer, SCHEMA)
            save(peer, range(3))
        cli("backup", "--dir", home, "--to", backup)
        shutil.copytree(home, copy)
        with running(home) as peer:
            save(peer, range(3, 10))
            time.sleep(0.5)
            moment = datetime.now(UTC).isoformat().replace("+00:00", "Z")
            time.sleep(0.5)
            then = post(peer, "query", query=NUMBERS, asOf=moment, timeoutMs=30_000)
            found.control(sorted(then.result or []) == list(range(10)), "the parent has 10 at that moment", then)
        shutil.rmtree(home)

        def answer(old, new):
            done = cli(
                "restore", "--from", backup, "--dir", new, "--credentials-from", old, "--storage", 1, "--port", 0
            )
            note(" ".join(done.stdout.split()))
            with running(new) as peer:
                return post(peer, "query", query=NUMBERS, asOf=moment, db=new_identity(done), timeoutMs=30_000)

        reply = answer(copy, work / "control")
        found.control(reply.code == "lost-history", "with the copy at another path, that moment is lost-history", reply)
        shutil.copytree(copy, home)
        reply = answer(home, work / "trigger")
        found.expect(
            reply.code == "lost-history",
            "with the copy at the usual path, that moment is lost-history",
            f"{reply}, where the parent gave {sorted(then.result)}",
        )
    found.finish()


if __name__ == "__main__":
    run(main)
