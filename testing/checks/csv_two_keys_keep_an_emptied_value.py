#!/usr/bin/env python3
"""A later row that empties a value is applied or refused, also if the earlier row names the claim by another key.

One transaction has a row in each of two files. The first gives the claim a status, and the second leaves it empty.
In the control both files have the same key, and the import is refused, as since W311.
"""

import json

from host_support import scratch
from http_support import Findings, run
from small_support import rows, saved, small
from storage_support import said
from varve import attribute, cli


def main() -> None:
    found = Findings()
    with scratch() as work, small() as (running, peer):
        for case, attr, key in (("control", "id", "1"), ("two", "number", "C-1")):
            saved(peer, [
                attribute(f"{case}/id", "long", unique="identity"),
                attribute(f"{case}/number", "string", unique="identity"),
                attribute(f"{case}/status", "string"),
            ])  # fmt: skip
            saved(peer, [{f"{case}/id": 1, f"{case}/number": "C-1"}])
            files = {
                "a.csv": {"columns": {"k": f"{case}/id", "status": f"{case}/status"}},
                "b.csv": {"columns": {"k": f"{case}/{attr}", "status": f"{case}/status"}},
            }
            (work / "map.json").write_text(
                json.dumps({"transaction": "tx", "key": "k", "empty": "retract", "files": files})
            )
            (work / "a.csv").write_text("tx,k,status\n7,1,disputed\n")
            (work / "b.csv").write_text(f"tx,k,status\n7,{key},\n")
            line = ("import", "--dir", running.folder, "--key", case, "--mapping", work / "map.json")
            done = cli(*line, work / "a.csv", work / "b.csv", check=False)
            got = rows(peer, f"[:find [?s ...] :where [_ :{case}/status ?s]]")
            (found.control if case == "control" else found.expect)(
                not got, f"by {attr}, no status is left", f"{got}; {said(done)}"
            )
    found.finish()


if __name__ == "__main__":
    run(main)
