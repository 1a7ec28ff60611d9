#!/usr/bin/env python3
"""A spec lists an attribute that is then renamed. An admin adds the new name to the spec, and retracts the old one.
The spec must still need the attribute, as in 0.7.0. In the control the two steps are one transaction."""

from http_support import Findings, run, write
from small_support import saved, small
from varve import attribute


def check() -> None:
    found = Findings()
    with small() as (_, peer):
        saved(peer, [attribute("claim/number", "string"), attribute("claim/by", "string")])
        saved(peer, [{"db/ident": f"spec/{n}", "db.entity/attrs": ["claim/number", "claim/by"]} for n in "ab"])
        saved(peer, [["db/add", ":claim/by", "db/ident", "claim/payer"]])
        for judge, spec in ((found.control, ":spec/a"), (found.expect, ":spec/b")):
            steps = [
                ["db/add", spec, "db.entity/attrs", "claim/payer"],
                ["db/retract", spec, "db.entity/attrs", "claim/by"],
            ]
            for data in [steps] if spec == ":spec/a" else [steps[:1], steps[1:]]:
                saved(peer, data)
            reply = write(peer, [{"claim/number": spec, "db/ensure": spec}])
            judge(reply.code == "conflict", f"{spec} refuses a claim with no payer", reply)
    found.finish()


if __name__ == "__main__":
    run(check)
