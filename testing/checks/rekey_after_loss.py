#!/usr/bin/env python3
"""After the signing key is lost, `varve rekey` is enough for checkpoints to be signed again."""

from http_support import Findings, run, seconds_until
from storage_support import Nodes, said
from varve import attribute, cluster

PATIENCE_S = 20


def main() -> None:
    findings = Findings()
    with cluster("--storage", 1, "--transactors", 1, "--peers", 1) as running, Nodes(running) as nodes:
        running.peers()[0].ok("transact", data=[attribute("payment/n", "long")])
        key = nodes.folder / "credentials" / "checkpoint.key"

        def checkpoint():
            return nodes.varve("checkpoint", "--timeout-ms", 3000, check=False)

        def signs():
            return seconds_until(lambda: checkpoint().returncode == 0, PATIENCE_S, 1) is not None

        key.unlink()
        nodes.varve("rekey")
        findings.control(signs(), "indexers that started with a key sign with the new one")

        key.unlink()
        nodes.varve("down", "indexer-1", "indexer-2")
        nodes.start("indexer-1", "indexer-2")
        nodes.varve("rekey")
        findings.expect(signs(), "so do indexers that started while it was lost", said(checkpoint()))
    findings.finish()


if __name__ == "__main__":
    run(main)
