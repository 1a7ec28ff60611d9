#!/usr/bin/env python3
"""`Subscription.ended()` "completes with the last transaction delivered once closed, or fails with what stopped it".
So it gives that number to an application that closes the subscription and then the connection, as try-with-resources
does. The control waits for `ended()` between the two."""

from host_support import scratch
from http_support import Findings, run
from payment_support import PROGRAMS, application, compiled
from varve import cluster

ROUNDS = 60


def check() -> None:
    found = Findings()
    with scratch() as folder, cluster("--peers", 1, "--transactors", 1, "--storage", 1) as running:
        class_path = compiled(PROGRAMS / "OrderlyClose.java", folder)
        for judge, way in ((found.control, "waits"), (found.expect, "closes")):
            with application(class_path, "OrderlyClose", running.folder, way, ROUNDS) as app:
                failed = [end for end in (app.hear() for _ in range(ROUNDS)) if end != "ok"]
            judge(
                not failed,
                f"an application that {way} gets the last number",
                f"{len(failed)} of {ROUNDS}: {set(failed)}",
            )
    found.finish()


if __name__ == "__main__":
    run(check)
