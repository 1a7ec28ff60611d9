#!/usr/bin/env python3
"""An export that is signed as whole has every fact, when two URIs differ only in the case of a letter."""

import json
from typing import Any

from http_support import Findings, components, many, run
from varve import Cluster, Peer, attribute, cli, cluster

ESCAPES = ["https://docs.example/scan%2f1", "https://docs.example/scan%2F1"]
HOSTS = ["https://docs.example/scan", "https://Docs.Example/scan"]


def lacking(running: Cluster, peer: Peer, number: str) -> list[Any]:
    """Gives the rows of a claim's history that its checked export does not have."""
    claim, file = ["claim/number", number], running.folder / "export.json"
    history = peer.ok("history", entity=claim, components=True)["result"]
    file.write_text(json.dumps(peer.ok("export", entity=claim)))
    proved = json.loads(cli("check", file, "--key", running.folder / "credentials/checkpoint.pub").stdout)
    return [(row["t"], row["v"], row["added"]) for row in history if row not in proved["result"]]


def main() -> None:
    findings = Findings()
    with cluster("--storage", 1, "--transactors", 1, "--peers", 1) as running:
        peer = running.peers()[0]
        peer.ok(
            "transact",
            data=[
                attribute("claim/number", "string", unique="identity"),
                many("scan/links", "uri"),
                components("claim/scans"),
            ],
        )
        peer.ok("transact", data=[{"claim/number": "C-1", "scan/links": [ESCAPES[0], HOSTS[0]]}])
        findings.control(not lacking(running, peer, "C-1"), "an export has two unlike URIs")

        peer.ok("transact", data=[{"claim/number": "C-2", "scan/links": ESCAPES}])
        kept = peer.ok("pull", entity=["claim/number", "C-2"], pattern=["scan/links"])["result"]
        findings.control(sorted(kept["scan/links"]) == sorted(ESCAPES), "the database keeps like URIs apart", kept)
        missed = lacking(running, peer, "C-2")
        findings.expect(not missed, "an export has both of two that were asserted together", missed)

        scan = peer.ok("transact", data=[{"db/id": "s", "scan/links": HOSTS[0]}])["tempids"]["s"]
        peer.ok("transact", data=[{"db/id": scan, "scan/links": HOSTS[1]}])
        peer.ok("transact", data=[{"claim/number": "C-3", "claim/scans": [scan]}])
        moved = lacking(running, peer, "C-3")
        findings.expect(not moved, "an export has both of two that a component brought", moved)
    findings.finish(f"facts left out of exports that are signed as whole: {len(missed) + len(moved)}")


if __name__ == "__main__":
    run(main)
