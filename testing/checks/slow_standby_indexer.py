#!/usr/bin/env python3
"""A standby indexer that answers, but has almost no processor, does not hold indexing up.

The same backlog is indexed three times: beside a healthy standby, beside one that runs for only 5% of the
time, and beside a frozen one, which is the control. A slow standby must cost little more than a frozen one.
"""

import os
import signal
import threading
import time

from http_support import Findings, await_indexing, random_text, run, seconds_until, write
from storage_support import Nodes, note
from varve import attribute, cluster

INDEXERS = ("indexer-1", "indexer-2")
TRANSACTIONS = 90
UNINDEXED_MIB = 190
ON_S, OFF_S = 0.05, 0.95
LEEWAY_S = 10
LONGEST_S = 60


def main() -> None:
    # A flush of this heap takes 32 MiB, so the backlog is two or more pieces on any machine.
    os.environ["VARVE_JAVA_OPTS"] = f"{os.environ.get('VARVE_JAVA_OPTS', '')} -Xmx1g -XX:ActiveProcessorCount=4"
    # The backlog is about the writer's usual bound, which no transaction may pass.
    os.environ["VARVE_JAVA_OPTS"] += f" -Dvarve.unindexedBytes={UNINDEXED_MIB << 20}"
    findings = Findings()
    with cluster("--peers", 1, "--transactors", 1) as running, Nodes(running) as nodes:
        (peer,) = running.peers()
        write(peer, [attribute("doc/n", "long", cardinality="many"), attribute("doc/text", "string", index=True)])
        await_indexing(running)
        active, standby = sorted(INDEXERS, key=lambda name: -(nodes.metric(name, "indexer_active") or 0))

        def seconds_to_index(state: str) -> float:
            nodes.pause(standby)
            nodes.pause(active)
            for saved in range(TRANSACTIONS):
                data = [{"doc/text": random_text(100), "doc/n": [n, n + 1]} for n in range(8_000)]
                reply = write(peer, data)
                assert reply.status == 200, f"after {saved} transactions: {reply}"
                last_t = reply.body["t"]
            held = nodes.metric("transactor-1", "db_novelty_bytes")
            note(f"{state}: the backlog is saved, and the writer holds {held} bytes")
            nodes.resume(active)
            if state == "healthy":
                time.sleep(0.2)
                nodes.resume(standby)
            done = threading.Event()

            def trickle() -> None:
                while state == "slow" and not done.wait(OFF_S):
                    os.kill(nodes.pid(standby), signal.SIGCONT)
                    done.wait(ON_S)
                    os.kill(nodes.pid(standby), signal.SIGSTOP)

            thread = threading.Thread(target=trickle)
            thread.start()
            try:
                return (
                    seconds_until(lambda: nodes.metric(active, "indexer_indexed_t") == last_t, LONGEST_S) or LONGEST_S
                )
            finally:
                done.set()
                thread.join()
                nodes.resume(standby)

        seconds_to_index("healthy")
        slow_s = seconds_to_index("slow")
        note(f"the slow standby was left out {nodes.log(active).count('is not helping')} times")
        await_indexing(running)
        frozen_s = seconds_to_index("frozen")
        findings.control(frozen_s < LONGEST_S - LEEWAY_S, "a frozen standby costs little", frozen_s)
        findings.expect(slow_s < frozen_s + LEEWAY_S, "so does a slow one", f"{slow_s:.0f} s")
    more = " or more" if slow_s == LONGEST_S else ""
    findings.finish(f"indexed in {slow_s:.0f} s{more} beside a slow standby, and {frozen_s:.0f} s beside a frozen one")


if __name__ == "__main__":
    run(main)
