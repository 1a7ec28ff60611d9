#!/usr/bin/env python3
"""Retracting an attribute from a spec's `db.entity/attrs` drops it, by any name that it has, or is refused.

This is W313, for specs. In the control the attribute was not renamed.
"""

from http_support import Findings, run, write
from small_support import saved, small
from varve import attribute


def main() -> None:
    found = Findings()
    with small() as (_, peer):
        for case in ("control", "renamed"):
            saved(peer, [attribute(f"{case}/number", "string"), attribute(f"{case}/status", "string")])
            saved(peer, [{"db/ident": f"{case}/valid", "db.entity/attrs": [f"{case}/number", f"{case}/status"]}])
            name = f"{case}/status"
            if case == "renamed":
                saved(peer, [{"db/id": f":{name}", "db/ident": (name := f"{case}/state")}])
            claim = [{f"{case}/number": "C-1", "db/ensure": f":{case}/valid"}]
            found.control(write(peer, claim).code == "conflict", f"{case}: the spec needs the attribute")
            dropped = write(peer, [["db/retract", f":{case}/valid", "db.entity/attrs", name]])
            after = write(peer, claim)
            holds = dropped.status != 200 or after.status == 200
            (found.control if case == "control" else found.expect)(
                holds, f"{case}: a saved retraction drops it", f"{dropped.status}, and then {after}"
            )
    found.finish()


if __name__ == "__main__":
    run(main)
