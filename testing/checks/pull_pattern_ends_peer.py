#!/usr/bin/env python3
"""A large pull pattern is answered or refused, and the peer lives.

docs/internals/memory.md: "A node refuses work as `overloaded` before its heap runs out."

A reader sends a pattern of 220 KB, with one long name above 3,000 short ones. In the control that name is short.
With --many, the pattern is a text of 16 MB with eight million wildcards instead, and the control sends those as JSON.
"""

import sys

from http_support import Findings, add_token, casualties, post, read_status, run, seconds_until
from varve import Peer, cluster


def nested(length: int) -> str:
    return f"[{{:a/{'x' * length} [{' '.join(f':c{n}' for n in range(3000))}]}}]"


def main() -> None:
    findings = Findings()
    control, trigger = (
        (["*"] * 2_000_000, f"[{'* ' * 8_000_000}]") if "--many" in sys.argv else (nested(20), nested(200_000))
    )
    with cluster("--storage", 1, "--transactors", 1, "--peers", 1) as running:
        reader = Peer(running.nodes("peer")[0]["url"], add_token(running, "auditor", "read"))
        seconds_until(lambda: read_status(reader) == 200, 20)
        for pattern, judge in ((control, findings.control), (trigger, findings.expect)):
            reply = post(reader, "pull", entity=":db/ident", pattern=pattern, timeoutMs=60_000)
            lost = casualties(running)
            judge(
                reply.status in (200, 400, 413, 503) and not lost,
                "the pattern gets a reply, and the peer lives",
                f"{reply}; lost {lost}",
            )
    findings.finish()


if __name__ == "__main__":
    run(main)
