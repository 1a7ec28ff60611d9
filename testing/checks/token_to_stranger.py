#!/usr/bin/env python3
"""A search of the read logs does not send the admin's token to another program on a stopped peer's port."""

import contextlib
import socket
from urllib.parse import urlsplit

from http_support import Findings, post, run
from varve import cli, cluster


def main() -> None:
    findings = Findings()
    with cluster("--storage", 1, "--transactors", 1) as running:
        admin, token = running.peers()[0], (running.folder / "token").read_text().strip()
        address = urlsplit(running.nodes("peer")[1]["url"])
        cli("down", "--dir", running.folder, "peer-2")
        heard = b""
        with socket.create_server((address.hostname, address.port)) as stranger:
            reply = post(admin, "reads", timeoutMs=2_000)
            stranger.settimeout(1)
            with contextlib.suppress(OSError):
                for _ in range(10):
                    with stranger.accept()[0] as connection:
                        connection.settimeout(1)
                        heard += connection.recv(65_536)
        findings.control(
            reply.status == 200 and len(reply.body["missing"]) == 1, "the search says that peer-2 is missing", reply
        )
        findings.expect(token.encode() not in heard, "the other program has not seen the token", "it has")
    findings.finish()


if __name__ == "__main__":
    run(main)
