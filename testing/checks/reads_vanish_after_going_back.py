#!/usr/bin/env python3
"""A peer that goes back to 0.6.0 still finds who read a claim, or says that it could not search.

docs/operating/security.md: `mentions` finds the reads that showed a value, and `missing` names a peer whose log could not
be searched. docs/operating/operations.md closes the way back only once an indexer is upgraded.
The trigger is a read that this release logged. The control is the same read, logged by 0.6.0.
It passes too if the changelog's upgrade steps say that the log of reads does not go back.
It builds 0.6.0, unless VARVE_EARLIER names a built checkout of it.
"""

import re
from pathlib import Path

from host_support import scratch
from http_support import Findings, post, run, write
from upgrade_support import Mixed, earlier_release
from varve import attribute


def readers_of_claim(cluster: Mixed) -> tuple[set[str], object]:
    reply = post(cluster.peer(), "reads", mentions=["C-1001"])
    assert reply.status == 200, reply
    return {row["client"] for row in reply.body["result"]}, reply.body.get("missing")


def read_all_claims(cluster: Mixed, token: str) -> None:
    reply = post(cluster.peer(token=token), "query", query="[:find [?n ...] :where [_ :claim/number ?n]]", sync=True)
    assert reply.result == ["C-1001"], reply


def main() -> None:
    findings = Findings()
    with scratch() as files, Mixed(files / "db", earlier_release(files)) as cluster:
        cluster.old("up", "--port", 0, "--peers", 1, "--storage", 1, "--transactors", 1)
        write(cluster.peer(), [attribute("claim/number", "string")])
        write(cluster.peer(), [{"claim/number": "C-1001"}])
        ann, bob = (cluster.old("token", "add", name, "--role", "read").stdout.strip() for name in ("ann", "bob"))
        read_all_claims(cluster, ann)

        upgraded = ("storage-1", "transactor-1", "relay-1", "peer-1")
        cluster.new("down", *upgraded)
        cluster.new("up")
        read_all_claims(cluster, bob)
        found, _ = readers_of_claim(cluster)
        findings.control({"ann", "bob"} <= found, "the upgraded peer finds both readers", found)

        cluster.old("down", *upgraded)
        cluster.old("up")
        found, missing = readers_of_claim(cluster)
        findings.control("ann" in found, "back on 0.6.0, it finds the read that 0.6.0 logged", found)
        steps = Path("CHANGELOG.md").read_text().partition("## 0.7.0")[2].partition("\n## ")[0]
        is_stated = re.search(r"(?im)^(?=.*(log of reads|read log))(?=.*\bback\b)", steps) is not None
        findings.expect(
            "bob" in found or bool(missing) or is_stated,
            "it finds the read that this release logged, or says that it may not",
            f"readers {sorted(found)}, missing {missing}",
        )
    findings.finish()


if __name__ == "__main__":
    run(main)
