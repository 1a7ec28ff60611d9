#!/usr/bin/env python3
"""A replacement that succeeds leaves as many log members and keepers as there were."""

from http_support import Findings, post, run, seconds_until
from storage_support import Nodes, said
from varve import attribute, cluster


def main() -> None:
    findings = Findings()
    with cluster("--transactors", 1, "--peers", 1) as running, Nodes(running) as nodes:
        peer = running.peers()[0]
        peer.ok("transact", data=[attribute("payment/n", "long")])
        done = nodes.varve("member", "replace", "storage-1", "--name", "storage-4")
        sizes = [len(names) for names in nodes.members()]
        findings.control(sizes == [3, 3], "a new name keeps three members and three keepers", said(done))
        nodes.varve("can-lose", "storage-2", "--wait")

        # The next node, with the second line of the manual's example as it stands.
        done = nodes.varve("member", "replace", "storage-2", "--name", "storage-4", check=False)
        log, keepers = nodes.members()
        findings.expect(
            len(log) == len(keepers) == 3,
            "the name of a member is refused, or there are still three",
            f"the log is on {log}, and segments are on {keepers}. {said(done)}",
        )
        nodes.refresh()
        nodes.kill("storage-3")

        def saves():
            return post(peer, "transact", data=[{"payment/n": 1}], key="one").status == 200

        findings.expect(seconds_until(saves, 15, 1) is not None, "writes go on with one node down", "they stop")
    findings.finish()


if __name__ == "__main__":
    run(main)
