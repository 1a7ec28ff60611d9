#!/usr/bin/env python3
"""Once `varve token revoke` has said "Revoked", calls that the token began earlier can do no more."""

import contextlib
import http.client
import json
import socket
import time
from typing import Any
from urllib.parse import urlsplit

from http_support import Findings, add_token, post, random_text, read_status, run, write
from varve import Peer, attribute, cli, cluster

GRACE_S = 10
NOTES, NOTE_LENGTH = 300, 100_000


def begin(url: str, token: str, call: str, body: bytes, length: int) -> socket.socket:
    address = urlsplit(url)
    connection = socket.socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65_536)
    connection.settimeout(30)
    connection.connect((address.hostname, address.port))
    head = f"POST /v1/{call} HTTP/1.1\r\nAuthorization: Bearer {token}\r\nContent-Length: {length}\r\n\r\n"
    connection.sendall(head.encode() + body)
    return connection


def whole(url: str, token: str, call: str, **fields: Any) -> socket.socket:
    body = json.dumps(fields).encode()
    return begin(url, token, call, body, len(body))


def finish(connection: socket.socket, rest: bytes = b"") -> str:
    """Sends the rest of a body, and gives as much of the reply as comes."""
    received = b""
    with connection, contextlib.suppress(OSError, http.client.HTTPException):
        connection.sendall(rest)
        reply = http.client.HTTPResponse(connection)
        reply.begin()
        while part := reply.read1(1 << 20):
            received += part
    return received.decode()


def main() -> None:
    findings = Findings()
    with cluster("--storage", 1, "--transactors", 1, "--peers", 1) as running:
        url, admin = running.nodes("peer")[0]["url"], running.peers()[0]
        admin.ok(
            "transact", data=[attribute("claim/number", "string", unique="identity"), attribute("note/body", "string")]
        )
        for _ in range(NOTES // 20):
            t = write(admin, [{"note/body": random_text(NOTE_LENGTH)} for _ in range(20)]).body["t"]
        calls = {}
        for name in ("kept", "leaked"):
            token = add_token(running, name, "write")
            body = json.dumps({"data": [{"claim/number": f"by-{name}"}]}).encode()
            calls[name] = (
                token,
                body,
                begin(url, token, "transact", b"", len(body) + GRACE_S),
                whole(
                    url, token, "pull", entity=["claim/number", "later"], pattern=["*"], minT=t + 1, timeoutMs=3_600_000
                ),
                whole(url, token, "datoms", index="aevt", components=["note/body"]),
            )
        time.sleep(1)
        said = cli("token", "revoke", "leaked", "--dir", running.folder).stdout.strip()
        findings.control(said == "Revoked leaked", "the command says that the token is revoked", said)
        findings.control(read_status(Peer(url, calls["leaked"][0])) == 401, "a new call with it is refused")
        for _ in range(GRACE_S):  # A body may come slowly, for as long as its sender likes.
            time.sleep(1)
            for call in calls.values():
                with contextlib.suppress(OSError):
                    call[2].sendall(b" ")
        write(admin, [{"claim/number": "later", "note/body": "written after the revocation"}])

        for name, (_, body, writing, waiting, streaming) in calls.items():
            streamed = finish(streaming).count('"row"')
            answer = finish(waiting)
            finish(writing, body)
            saved = post(admin, "pull", entity=["claim/number", f"by-{name}"], pattern=["*"], sync=True).result
            if name == "kept":
                findings.control(saved is not None, "another token's slow write is saved")
                findings.control("after the revocation" in answer, "its waiting read is answered", answer)
                findings.control(streamed == NOTES, "its stream is whole", streamed)
            else:
                findings.expect(saved is None, f"a write whose body is sent {GRACE_S} s later is not saved", saved)
                findings.expect("after the revocation" not in answer, "a waiting read gets no later fact", answer)
                findings.expect(streamed < NOTES, "a stream of 30 MB is ended", f"all {streamed} rows came")
    findings.finish()


if __name__ == "__main__":
    run(main)
