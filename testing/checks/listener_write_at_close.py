#!/usr/bin/env python3
""" "Every failure is a `VarveException`", and `close()` ends every unanswered write as its timeout would: with
`UNKNOWN_OUTCOME` if it may be saved (docs/guide/java.md). That holds for a write that a subscription's listener makes.

An application closes its connection 60 times while a listener writes. The control writes on a thread of its own."""

from host_support import scratch
from http_support import Findings, run
from payment_support import PROGRAMS, application, compiled
from rights_support import saved
from varve import cluster

ROUNDS = 60


def check() -> None:
    found = Findings()
    with scratch() as folder, cluster("--peers", 1, "--transactors", 1, "--storage", 1) as running:
        class_path = compiled(PROGRAMS / "ListenerAtClose.java", folder)
        admin = running.peers()[0]
        saved(admin, [])
        for judge, who in ((found.control, "thread"), (found.expect, "listener")):
            with application(class_path, "ListenerAtClose", running.folder, who, ROUNDS) as app:
                ends = [app.hear().split() for _ in range(ROUNDS)]
            odd = [(key, end) for key, end in ends if end not in ("UNKNOWN_OUTCOME", "UNAVAILABLE")]
            kept = [
                key
                for key, _ in odd
                if admin.ok("pull", entity=["db/txKey", key], pattern=["db/id"], sync=True)["result"]
            ]
            seen = f"{len(odd)} of {ROUNDS} ended with {set(end for _, end in odd)}, and {len(kept)} of those writes are saved"
            judge(not odd, f"a {who}'s write ends with a VarveException", seen)
    found.finish()


if __name__ == "__main__":
    run(check)
