#!/usr/bin/env python3
"""Restoring the key store lifts no hold and revives nobody (P299), and an unsigned write has no effect on steps (P390).

A token with the write role corrects the matter's name on a HOLD step, and deletes an ERASE step. Either write may be
refused. The key store is then restored from before both steps. The held person must not be erasable, and the erased
one must not open. The controls are two people whose steps nobody touched.
"""

import uuid

from http_support import Findings, post, run, write
from privacy_support import sealing
from rights_support import caller


def check() -> None:
    findings = Findings()
    with sealing(grace_days=0) as (_, running, keys, app):
        held, erased, control_held, control_erased = people = [uuid.uuid4() for _ in range(4)]
        for person in people:
            app.must("add", person, "Ann")
        backup = keys.backup("backup")
        for person in (held, control_held):
            app.must("hold", person, "mater-17", "u-1")
        for person in (erased, control_erased):
            app.must("erase", person, "request-9", "u-2")

        clerk = caller(running, running.peers()[0], "clerk", "write")

        def step_of(person: uuid.UUID) -> int:
            return post(
                clerk,
                "query",
                query="[:find ?s . :in $ ?p :where [?s :seal/subject ?p]]",
                args=[str(person)],
                sync=True,
            ).result

        print("the correction gave", write(clerk, [["db/add", step_of(held), "seal/reference", "matter-17"]]))
        print("the deletion gave", write(clerk, [["db/retractEntity", step_of(erased)]]))
        keys.stop()
        app.must("use", backup.start().url)
        app.must("sweep")

        findings.control(
            app("erase", control_held, "request-10", "u-2").startswith("ERROR FORBIDDEN"), "an untouched hold stays"
        )
        findings.control(app("open", control_erased) == "erased", "an untouched erasure stays")
        erasing, swept = app("erase", held, "request-10", "u-2"), app("sweep")
        findings.expect(
            app("open", held) == "clear Ann", "the held person cannot be erased", f"{erasing}; the sweep {swept}"
        )
        opened = app("open", erased)
        findings.expect(not opened.startswith("clear"), "the erased person does not open", opened)
    findings.finish()


run(check)
