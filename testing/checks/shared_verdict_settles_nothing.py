#!/usr/bin/env python3
"""After a refusal "no earlier call with that key can then commit, whichever client made it and however long it was
held up" (docs/guide/transactions.md; promise 10).

Three Python workers send one payment, with one key, while the claim is on hold and the storage node stalls.
The first is judged, and its reply waits for the log. The second is held up by a proxy. The third hears `cas`.
The claim is then approved, and the second arrives. It must not be saved.
The trigger is that the payment calls a function that takes a while. In the control that function is quick."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from client_support import connect, python_client
from http_support import Findings, run
from payment_support import slow_proxy
from storage_support import Nodes
from varve import attribute, cluster
from writes_support import write_rules


def check() -> None:
    found = Findings()
    client = python_client()
    with (
        write_rules(),
        cluster("--peers", 1, "--transactors", 1, "--storage", 1) as running,
        Nodes(running) as nodes,
    ):
        token, direct = (running.folder / "token").read_text().strip(), connect(client, running)
        peer_url, storage = running.nodes("peer")[0]["url"], running.nodes("storage")[0]["name"]
        names = [attribute("claim/number", "string", unique="identity"), attribute("claim/status", "string")]
        direct.transact([*names, attribute("claim/payments", "long")])
        direct.transact([{"claim/number": "warm"}])
        for _ in range(50):
            direct.transact([["w/raise", ["claim/number", "warm"], "claim/payments", 0]])
        for turn, (judge, work_ms) in enumerate([(found.control, 0), (found.expect, 150)] * 2):
            name = f"function of {work_ms} ms, turn {turn}"
            claim, key, released = ["claim/number", name], f"pay-{turn}", threading.Event()
            payment = [
                ["db/cas", claim, "claim/status", "approved", "paid"],
                ["w/raise", claim, "claim/payments", work_ms],
            ]
            direct.transact([{"claim/number": name, "claim/status": "held"}])
            with slow_proxy(peer_url, 0, released) as url, ThreadPoolExecutor(3) as threads:
                nodes.pause(storage)
                first = threads.submit(direct.transact, payment, key=key)
                time.sleep(0.5)
                held = threads.submit(client.connect(url, token=token, timeout=30).transact, payment, key=key)
                time.sleep(0.2)
                last = threads.submit(direct.transact, payment, key=key)
                time.sleep(0.2)
                nodes.resume(storage)
                heard = last.exception()
                found.control(isinstance(first.exception(), client.ConflictError), f"{name}: the first is refused")
                direct.transact([["db/add", claim, "claim/status", "approved"]])
                released.set()
                outcome = held.exception() or held.result()
            status = direct.db(sync=True).pull("[:claim/status]", claim)["claim/status"]
            judge(
                status == "approved" or not isinstance(heard, client.ConflictError),
                f"{name}: no call is saved after a later call's conflict",
                f"the later call heard {heard!r}; the claim is {status}; the earlier call heard {outcome!r}",
            )
    found.finish()


if __name__ == "__main__":
    run(check)
