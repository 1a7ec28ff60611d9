#!/usr/bin/env python3
"""After a conflict, "nothing that you sent under that key before the refused call can then commit, however long it was
held up and whichever peer it reaches" (docs/guide/transactions.md; promise 10; the Javadoc of `transactAsync`).

A payment's outcome is unknown, since its request is held up. A Java application sends it again with its key, and hears
`conflict`. The claim is approved later, and then the held request arrives. It must not be saved. If the Java call
instead says that the outcome is still open, that is sound too.

1. One call of the Python client, behind a proxy that holds the request with `attempt` 1. The client sends that by
   itself, after an older refusal. The control holds the request with `attempt` 0.
2. Plain HTTP with `"attempt": 1`, to a peer that is paused. The control has no earlier refusal, and no `attempt`."""

import contextlib
import http.client
import json
import threading
import time
from urllib.parse import urlsplit

from client_support import python_client
from host_support import scratch
from http_support import Findings, post, run
from payment_support import PROGRAMS, application, compiled, slow_proxy
from rights_support import saved
from varve import attribute, cluster, frozen


def payment(number: str) -> list[object]:
    return [["db/cas", ["claim/number", number], "claim/status", "approved", "paid"]]


def check() -> None:
    found = Findings()
    client = python_client()
    with scratch() as folder, cluster("--peers", 2, "--transactors", 1, "--storage", 1) as running:
        class_path = compiled(PROGRAMS / "SendKeyed.java", folder)
        node, _ = running.nodes("peer")
        slow, admin = running.peers()
        token = (running.folder / "token").read_text()
        saved(admin, [attribute("claim/number", "string", unique="identity"), attribute("claim/status", "string")])

        def set_status(number: str, status: str) -> None:
            saved(admin, [{"claim/number": number, "claim/status": status}])

        def settle_in_java(number: str) -> str:
            app.tell(f"pay-{number} {number}")
            heard = app.hear()
            set_status(number, "approved")
            return heard

        def judge_outcome(judge, number: str, heard: str) -> None:
            time.sleep(4)
            claim = admin.ok("pull", entity=["claim/number", number], pattern=["claim/status"], sync=True)["result"]
            holds = claim["claim/status"] == "approved" or heard == "UNKNOWN_OUTCOME"
            judge(
                holds,
                f"{number}: a payment that Java was refused is not saved later",
                f"Java heard {heard}, and then {claim}",
            )

        with application(class_path, "SendKeyed", running.folder) as app:
            app.hear()
            for judge, attempt in ((found.control, 0), (found.expect, 1)):
                number, released = f"python-{attempt}", threading.Event()
                set_status(number, "held")
                if attempt:
                    first = post(admin, "transact", key=f"pay-{number}", data=payment(number))
                    found.control(first.code == "conflict", f"{number}: the first attempt is refused", first)
                    time.sleep(1)
                with slow_proxy(node["url"], attempt, released) as url:
                    try:
                        told = client.connect(url, token=token, retry_for=0).transact(
                            payment(number), key=f"pay-{number}"
                        )
                    except client.VarveError as error:
                        told = error
                    print(f"       Python heard {type(told).__name__}")
                    heard = settle_in_java(number)
                    released.set()
                    judge_outcome(judge, number, heard)

            for judge, attempt in ((found.control, 0), (found.expect, 1)):
                number = f"http-{attempt}"
                set_status(number, "held")
                request = {"key": f"pay-{number}", "data": payment(number)}
                if attempt:
                    first = post(slow, "transact", **request)
                    found.control(first.code == "conflict", f"{number}: the first attempt is refused", first)
                    request["attempt"] = attempt
                with frozen(node["pid"]):
                    link = http.client.HTTPConnection(urlsplit(node["url"]).netloc, timeout=2)
                    with contextlib.closing(link), contextlib.suppress(TimeoutError):
                        link.request("POST", "/v1/transact", json.dumps(request), slow.headers)
                        link.getresponse()
                    heard = settle_in_java(number)
                judge_outcome(judge, number, heard)
    found.finish()


if __name__ == "__main__":
    run(check)
