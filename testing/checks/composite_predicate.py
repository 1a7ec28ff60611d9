#!/usr/bin/env python3
"""A predicate on a composite refuses every new value that fails it. Refusing such a schema is sound too."""

import os
import sys

sys.dont_write_bytecode = True

from host_support import compiled, scratch  # noqa: E402
from http_support import Findings, post, run  # noqa: E402
from varve import attribute, cluster  # noqa: E402

SERVICES = {"dev.varve.tx.AttributePredicate": "ClaimRules$InOrder"}
PERIOD = attribute("cover/period", "tuple", tupleAttrs=["cover/from", "cover/to"]) | {
    "db.attr/preds": ["period/in-order"]
}


def check() -> None:
    findings = Findings()
    with scratch() as folder:
        os.environ["VARVE_CLASSPATH"] = str(compiled("ClaimRules", folder, SERVICES))
        with cluster("--storage", 1, "--transactors", 1, "--peers", 1) as running:
            peer = running.peers()[0]
            peer.ok("transact", data=[attribute("cover/from", "long"), attribute("cover/to", "long")])
            if post(peer, "transact", data=[PERIOD]).status == 400:
                findings.expect(True, "a predicate on a composite is refused")
                findings.finish()
            good = post(peer, "transact", data=[{"db/id": "c", "cover/from": 2024, "cover/to": 2025}])
            findings.control(good.status == 200, "a period in order is saved", good)
            backwards = {"cover/from": 2025, "cover/to": 2024}
            reply = post(peer, "transact", data=[backwards | {"cover/period": [2025, 2024]}])
            findings.control(reply.status == 409, "a backward period is refused if the request spells it out", reply)
            reply = post(peer, "transact", data=[backwards])
            findings.expect(reply.status == 409, "it is refused if the request gives only the sources", reply)
            reply = post(peer, "transact", data=[["db/add", good.body["tempids"]["c"], "cover/to", 1999]])
            findings.expect(reply.status == 409, "a change to one source that turns a period round is refused", reply)
            periods = peer.ok("query", query="[:find [?p ...] :where [_ :cover/period ?p]]")["result"]
    findings.finish(f"the periods saved are {periods}")


if __name__ == "__main__":
    run(check)
