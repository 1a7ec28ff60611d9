#!/usr/bin/env python3
"""An erasure that was acknowledged stands until its own request is cancelled, and leaves a step for auditors.

Two requests erase one person, and the first is cancelled. The second must have been refused, or still hold.
A `lift` or a `cancel` that names no hold or request must fail. In the control nothing is cancelled.
"""

import uuid

from http_support import Findings, run
from small_support import rows, sealed
from storage_support import said

STEPS = "[:find [?r ...] :in $ ?p :where [?s :seal/subject ?p] [?s :seal/reference ?r]]"


def main() -> None:
    found = Findings()
    with sealed(7) as stores, stores.application() as app:
        (peer,) = stores.running.peers()
        ann, bob, cy = (str(uuid.uuid4()) for _ in range(3))
        for person in (ann, bob, cy):
            assert app.ask("save", person, "party/name", "Ann") == "saved"

        def step(*words):
            return stores.seal(*words, "--user", "u-1")

        step("erase", ann, "request-1")
        second = step("erase", ann, "request-2")
        found.control("erased" in stores.seal("status", ann).stdout, "after two requests she is erased")
        refused = second.returncode != 0
        found.expect(
            refused or "request-2" in rows(peer, STEPS, ann),
            "the second has a step",
            f"{said(second)}; steps {rows(peer, STEPS, ann)}",
        )
        step("cancel", ann, "request-1")
        shown = app.ask("open", ann, "party/name")
        found.expect(refused or "Erased" in shown, "she stays erased when only the first is cancelled", shown)

        step("erase", bob, "request-3")
        wrong = step("cancel", bob, "request-of-another")
        shown = app.ask("open", bob, "party/name")
        found.expect(
            "Erased" in shown, "cancelling a request that was never made revives nobody", f"{said(wrong)}; {shown}"
        )
        step("hold", cy, "matter-17")
        wrong = step("lift", cy, "mater-17")
        found.expect(wrong.returncode != 0, "lifting a misspelt matter fails", said(wrong))
    found.finish()


if __name__ == "__main__":
    run(main)
