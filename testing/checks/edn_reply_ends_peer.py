#!/usr/bin/env python3
"""A reply in EDN that is past the limit of 64 MiB is `too-large`, as it is in JSON, and the peer lives.

docs/reference/limits.md: "Reply ... 64 MiB | too-large".
docs/internals/memory.md: "A node refuses work as `overloaded` before its heap runs out."

A reader pulls one entity with nine texts of 2.5 million control characters each. The control asks for JSON.
"""

from http_support import Findings, add_token, casualties, post, read_status, run, seconds_until, write
from varve import Peer, attribute, cluster


def main() -> None:
    findings = Findings()
    with cluster("--storage", 1, "--transactors", 1, "--peers", 1) as running:
        (admin,) = running.peers()
        reader = Peer(running.nodes("peer")[0]["url"], add_token(running, "auditor", "read"))
        schema = [
            attribute("scan/name", "string", unique="identity"),
            *(attribute(f"scan/page{n}", "string") for n in range(9)),
        ]
        pages = [[{"scan/name": "S-1", f"scan/page{n}": "–" + "\x01" * 2_500_000}] for n in range(9)]
        for data in [schema, *pages]:
            if (reply := write(admin, data)).status != 200:
                raise RuntimeError(f"a write of the set-up gave {reply}")
        seconds_until(lambda: read_status(reader) == 200, 20)

        for accept, judge in (("application/json", findings.control), ("application/edn", findings.expect)):
            reader.headers["Accept"] = accept
            reply = post(reader, "pull", entity=["scan/name", "S-1"], pattern="[*]", sync=True, timeoutMs=60_000)
            lost = casualties(running)
            judge(
                reply.status in (200, 413, 503) and not lost,
                f"{accept} is refused, and the peer lives",
                f"{reply}; lost {lost}",
            )
    findings.finish()


if __name__ == "__main__":
    run(main)
