#!/usr/bin/env python3
"""After a conflict, "nothing that you sent under that key before the refused call can then commit, however long it was
held up and whichever peer it reaches" (docs/guide/transactions.md; promise 10).

Two workers get the same payment from a queue, with one key. The first one's request is held up for two seconds. The
second gets `ConflictError`, since the claim is on hold. The claim is then approved, and the first request arrives.
It must not be saved. The trigger is that the first worker uses the Python client. In the control it uses plain HTTP."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from client_support import connect, python_client
from http_support import Findings, post, run
from payment_support import slow_proxy
from varve import Peer, attribute, cluster


def check() -> None:
    found = Findings()
    client = python_client()
    with cluster("--peers", 1, "--transactors", 1, "--storage", 1) as running:
        token, second = (running.folder / "token").read_text().strip(), connect(client, running)
        peer_url = running.nodes("peer")[0]["url"]
        second.transact([attribute("claim/number", "string", unique="identity"), attribute("claim/status", "string")])
        for judge, kind in ((found.control, "HTTP"), (found.expect, "Python")):
            claim, key, released = ["claim/number", kind], f"pay-{kind}", threading.Event()
            payment = [["db/cas", claim, "claim/status", "approved", "paid"]]
            second.transact([["db/add", "c", *claim], ["db/add", "c", "claim/status", "held"]])
            with slow_proxy(peer_url, 0, released) as url, ThreadPoolExecutor(1) as thread:
                if kind == "HTTP":
                    first = thread.submit(post, Peer(url, token), "transact", data=payment, key=key, attempt=0)
                else:
                    first = thread.submit(client.connect(url, token=token).transact, payment, key=key)
                time.sleep(2)
                try:
                    heard = second.transact(payment, key=key)
                except client.VarveError as error:
                    heard = error
                found.control(isinstance(heard, client.ConflictError), f"{kind}: the second worker is refused", heard)
                second.transact([["db/add", claim, "claim/status", "approved"]])
                released.set()
                outcome = first.exception() or first.result()
            status = second.db(sync=True).pull("[:claim/status]", claim)["claim/status"]
            judge(
                status == "approved",
                f"{kind}: the earlier call is not saved",
                f"the claim is {status}, and it heard {outcome}",
            )
    found.finish()


if __name__ == "__main__":
    run(check)
