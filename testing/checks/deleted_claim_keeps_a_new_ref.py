#!/usr/bin/env python3
"""`db/retractEntity` "retracts the facts of the entity and its components, and every ref to them".

One transaction deletes a claim and also refers to it, or gives it a part. It must be refused, or leave no ref to
the claim and no part. The same goes for a CSV's transaction. In the control the two steps are two transactions.
"""

import json

from host_support import scratch
from http_support import Findings, components, run, write
from small_support import rows, saved, small
from storage_support import said
from varve import attribute, cli

LEFT = """[:find ?what ?amount :where
  (or-join [?what ?amount]
    (and [?p :payment/claim ?c] [(missing? $ ?c :claim/id)] [?p :payment/amount ?amount] [(ground "ref") ?what])
    (and [?x :exposure/reserve ?amount] (not-join [?x] [?c :claim/exposures ?x] [?c :claim/id]) [(ground "part") ?what]))]"""


def main() -> None:
    found = Findings()
    with scratch() as work, small() as (running, peer):
        saved(peer, [
            attribute("claim/id", "long", unique="identity"), components("claim/exposures"),
            attribute("exposure/id", "long", unique="identity"), attribute("exposure/reserve", "long"),
            attribute("payment/claim", "ref"), attribute("payment/amount", "long"),
        ])  # fmt: skip
        saved(peer, [{"claim/id": n} for n in range(1, 5)])

        def pay(n):
            return {"payment/claim": ["claim/id", n], "payment/amount": n}

        def part(n):
            return {"db/id": ["claim/id", n], "claim/exposures": [{"exposure/reserve": n}]}

        def delete(n):
            return ["db/retractEntity", ["claim/id", n]]

        saved(peer, [pay(1), part(1)])
        saved(peer, [delete(1)])
        found.control(not rows(peer, LEFT), "in two transactions nothing is left", rows(peer, LEFT))
        reply = write(peer, [pay(2), delete(2)])
        found.expect(
            ["ref", 2] not in rows(peer, LEFT),
            "no ref to a deleted claim is left",
            f"{rows(peer, LEFT)}; {reply.status}",
        )
        reply = write(peer, [part(3), delete(3)])
        found.expect(
            ["part", 3] not in rows(peer, LEFT), "no part of one is left", f"{rows(peer, LEFT)}; {reply.status}"
        )

        files = {
            "claim.csv": {"columns": {"id": "claim/id"}},
            "exposure.csv": {
                "columns": {"id": "exposure/id", "claim": "claim/_exposures by claim/id", "reserve": "exposure/reserve"}
            },
        }
        change = {"column": "op", "insert": "I", "update": "U", "delete": "D"}
        (work / "map.json").write_text(json.dumps({"transaction": "tx", "key": "id", "change": change, "files": files}))
        (work / "exposure.csv").write_text("tx,op,id,claim,reserve\n7,I,1,4,4\n")
        (work / "claim.csv").write_text("tx,op,id\n7,D,4\n")
        line = ("import", "--dir", running.folder, "--key", "k", "--mapping", work / "map.json")
        done = cli(*line, work / "exposure.csv", work / "claim.csv", check=False)
        found.expect(["part", 4] not in rows(peer, LEFT), "nor by a CSV", f"{rows(peer, LEFT)}; {said(done)}")
    found.finish()


if __name__ == "__main__":
    run(main)
