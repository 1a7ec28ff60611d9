#!/usr/bin/env python3
"""After a passing fault of the writer, its functions work again, though the standby lacks them.

The writer is paused for a few seconds. Either the standby does not take over, or it hands back.
"""

import os
import time

from host_support import compiled, scratch
from http_support import Findings, post, run, seconds_until, write
from storage_support import Nodes, note
from varve import attribute, cluster

PAUSE_S = 6
CLAIM = ["claim/number", "C-1"]


def main() -> None:
    findings = Findings()
    with scratch() as files:
        classes = compiled("StandbyFunctions", files, {"dev.varve.tx.TxFunction": "StandbyFunctions$Note"})
        os.environ["VARVE_CLASSPATH"] = str(classes)
        with cluster("--peers", 1) as running, Nodes(running) as nodes:
            (peer,) = running.peers()
            write(peer, [attribute("claim/number", "string", unique="identity"), attribute("claim/text", "string")])
            write(peer, [{"claim/number": "C-1"}])

            def call(key: str):
                return post(peer, "transact", key=key, data=[["claim/note", CLAIM, key]], timeoutMs=5_000)

            def works_after_pause(name: str) -> tuple[bool, str]:
                if not nodes.health("transactor-1").get("active"):
                    nodes.varve("handover", "transactor-1")
                saved = call(f"{name}-before")
                nodes.pause("transactor-1")
                time.sleep(PAUSE_S)
                nodes.resume("transactor-1")
                replies = []
                seconds_until(
                    lambda: replies.append(call(f"{name}-{len(replies)}")) or replies[-1].status == 200, 30, 1
                )
                again = call(f"{name}-before")
                findings.control(
                    saved.status == 200 and again.body == saved.body, "a saved key gets its first reply", again
                )
                return replies[-1].status == 200, f"{len(replies)} tries, the last {replies[-1]}"

            holds, seen = works_after_pause("both")
            findings.control(holds, "both transactors have the function", seen)
            nodes.kill("transactor-2")
            del os.environ["VARVE_CLASSPATH"]
            nodes.start("transactor-2")
            seconds_until(lambda: nodes.metric("transactor-2", "transactor_missing_functions") == 1, 20)
            note(f"missing functions on the standby: {nodes.metric('transactor-2', 'transactor_missing_functions')}")
            holds, seen = works_after_pause("one")
            findings.expect(holds, "the standby lacks the function", seen)
            gauges = [nodes.metric(f"transactor-{n}", "transactor_missing_functions") for n in (1, 2)]
            note(
                f"missing functions now: {gauges}; health: {[nodes.health(f'transactor-{n}').get('status') for n in (1, 2)]}"
            )
    findings.finish(f"30 s after the pause, the function {'works' if holds else 'is still invalid'}")


if __name__ == "__main__":
    run(main)
