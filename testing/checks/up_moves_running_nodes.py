#!/usr/bin/env python3
"""`varve up` leaves alone the addresses of nodes that run in the foreground, as under systemd."""

import json

from host_support import Deployment, eventually, scratch
from http_support import Findings, run
from storage_support import said
from varve import cli

HOSTS = [f"--{role}=127.0.0.1" for role in ("storage", "transactors", "indexers", "peers")]


def main() -> None:
    findings = Findings()
    with scratch() as files, Deployment(files / "D") as nodes:
        folder, data = nodes.folder, files / "data.json"
        data.write_text(json.dumps([{"db/doc": "a write"}]))

        def transact():
            return cli("transact", "--dir", folder, data, "--timeout-ms", 3000, check=False)

        def writes():
            return eventually(lambda: transact().returncode == 0, 30)

        cli("init", "--dir", folder, "--port", 0, *HOSTS)
        try:
            nodes.start("storage-1", "transactor-1", "indexer-1", "peer-1")
            nodes.command("create")
            findings.control(writes(), "the cluster takes writes")
            nodes.kill("peer-1")
            nodes.start("peer-1")
            findings.control(writes(), "it does so after the peer has started again")

            nodes.kill("peer-1")
            print(said(transact()))
            done = cli("up", "--dir", folder, check=False)
            print(said(done))
            if done.returncode:
                nodes.start("peer-1")
            findings.expect(writes(), "and after varve up, as advised", said(cli("status", "--dir", folder)))
        finally:
            cli("down", "--dir", folder, check=False)
    findings.finish()


if __name__ == "__main__":
    run(main)
