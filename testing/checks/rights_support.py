"""What the checks of rights share: the manual's schema and policy, tokens with groups, and a mock provider."""

import base64
import contextlib
import json
import subprocess
import threading
import time
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

from host_support import jdk, with_varve
from http_support import components, write
from varve import Cluster, Peer, attribute, cli

SCHEMA = [
    attribute("claim/number", "string", unique="identity"),
    attribute("claim/region", "string", index=True),
    components("claim/notes"),
    components("claim/medical-notes"),
    attribute("note/body", "string"),
]
# The policy of docs/operating/rights.md, word for word.
POLICY = [
    {
        "group": "adjusters",
        "write": ["claim/*", "note/*"],
        "except": ["claim/medical-notes"],
        "whereGroup": ["claim/region"],
    },
    {
        "group": "nurses",
        "read": ["claim/number"],
        "write": ["claim/medical-notes", "note/*"],
        "except": ["claim/notes"],
    },
    {"group": "auditors", "read": ["*"]},
    {"group": "privacy", "read": ["*"], "withheld": True},
]
# The policy of docs/operating/rights.md, word for word.


def saved(peer: Peer, data: list[Any]) -> dict[str, Any]:
    reply = write(peer, data)
    if reply.status != 200:
        raise RuntimeError(f"a write of the set-up gave {reply}")
    return reply.body


def enable_rights(running: Cluster) -> None:
    cli("rights", "enable", "--dir", running.folder)


def set_policy(admin: Peer, rules: list[dict[str, Any]]) -> int:
    return saved(admin, [["db/setPolicy", rules]])["t"]


def with_token(peer: Peer, token: str) -> Peer:
    return Peer(f"http://{peer.connection.host}:{peer.connection.port}", token)


def caller(running: Cluster, peer: Peer, name: str, role: str, *groups: str) -> Peer:
    """Makes a token, and gives a connection with it to the same peer."""
    flags = [part for group in groups for part in ("--group", group)]
    return with_token(peer, cli("token", "add", name, "--role", role, "--dir", running.folder, *flags).stdout.strip())


class Program:
    """A Java application that is spoken to a line at a time."""

    def __init__(self, process: subprocess.Popen[str]) -> None:
        self.process = process

    def tell(self, line: str) -> None:
        print(line, file=self.process.stdin, flush=True)

    def hear(self) -> str:
        for line in self.process.stdout:
            if line.startswith("> "):
                return line[2:].strip()
        raise RuntimeError("the application has ended")


@contextlib.contextmanager
def application(classes: Path, program: str, *args: object) -> Iterator[Program]:
    line = [jdk() / "bin/java", "--enable-native-access=ALL-UNNAMED", "-Xmx1g", "-cp", with_varve(classes), program]
    with subprocess.Popen(
        [*line, *map(str, args)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as process:
        try:
            yield Program(process)
        finally:
            process.kill()


def encoded(raw: bytes) -> str:
    return base64.urlsafe_b64encode(raw).rstrip(b"=").decode()


class Key:
    def __init__(self, file: Path, kid: str | None) -> None:
        self.file, self.named = file, {"kid": kid} if kid else {}
        subprocess.run(["openssl", "genrsa", "-out", file, "2048"], check=True, capture_output=True)
        modulus = subprocess.check_output(["openssl", "rsa", "-in", file, "-noout", "-modulus"], text=True)
        self.public = {
            "kty": "RSA",
            "use": "sig",
            "e": "AQAB",
            "n": encoded(bytes.fromhex(modulus.strip()[8:])),
        } | self.named

    def sign(self, claims: dict[str, Any], **header: Any) -> str:
        text = ".".join(encoded(json.dumps(part).encode()) for part in ({"alg": "RS256"} | self.named | header, claims))
        return f"{text}.{encoded(subprocess.check_output(['openssl', 'dgst', '-sha256', '-sign', self.file], input=text.encode()))}"


class Provider(ThreadingHTTPServer):
    """An OpenID Connect provider on loopback. Its keys sign with the openssl command."""

    keys: list[Key]
    fetches: list[float]

    @property
    def issuer(self) -> str:
        return f"http://127.0.0.1:{self.server_port}"

    def claims(self, subject: str, *groups: str, **more: Any) -> dict[str, Any]:
        now = int(time.time())
        return {
            "iss": self.issuer,
            "aud": "varve",
            "sub": subject,
            "groups": groups,
            "iat": now,
            "exp": now + 600,
        } | more


class Handler(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        if self.path == "/keys":
            self.server.fetches.append(time.monotonic())
            answer = {"keys": [key.public for key in self.server.keys]}
        else:
            answer = {"issuer": self.server.issuer, "jwks_uri": f"{self.server.issuer}/keys"}
        self.send_response(200)
        self.send_header("Content-Type", "application/json")
        self.end_headers()
        self.wfile.write(json.dumps(answer).encode())

    def log_message(self, *_: object) -> None:
        pass


@contextlib.contextmanager
def provider(*keys: Key) -> Iterator[Provider]:
    with Provider(("127.0.0.1", 0), Handler) as server:
        server.keys, server.fetches = list(keys), []
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()
