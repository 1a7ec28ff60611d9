#!/usr/bin/env python3
"""A writer cannot put a constraint on an existing attribute by making a composite of it."""

from http_support import Findings, add_token, post, run
from varve import Peer, attribute, cluster


def main() -> None:
    findings = Findings()
    with cluster("--storage", 1, "--transactors", 1, "--peers", 1) as running:
        admin = running.peers()[0]
        writer = Peer(running.nodes("peer")[0]["url"], add_token(running, "intake", "write"))
        admin.ok("transact", data=[attribute("claim/status", "string"), attribute("claim/kind", "string")])
        claim = [{"claim/status": "open", "claim/kind": "hail"}]
        findings.control(
            all(post(admin, "transact", data=claim).status == 200 for _ in range(2)), "two like claims are filed"
        )
        direct = post(writer, "transact", data=[{"db/id": ":claim/status", "db/unique": "value"}])
        findings.control(direct.status == 403, "a writer may not make claim/status unique", direct)

        post(
            writer,
            "transact",
            data=[attribute("x/once", "tuple", tupleAttrs=["claim/status", "claim/kind"], unique="value")],
        )
        replies = [post(admin, "transact", data=claim) for _ in range(2)]
        findings.expect(all(one.status == 200 for one in replies), "like claims can still be filed", replies[-1])
        wider = post(admin, "transact", data=[{"db/id": ":claim/kind", "db/cardinality": "many"}])
        findings.expect(wider.status == 200, "an admin can still make claim/kind many-valued", wider)
    findings.finish()


if __name__ == "__main__":
    run(main)
