"""A small client of PostgreSQL's protocol, with no library, and a cluster of one node of each kind to ask."""

import contextlib
import socket
import struct
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any

from http_support import write
from varve import Cluster, Peer, attribute, cluster

BROKEN = "08006"  # Stands for the SQLSTATE of a connection that ended, or stayed silent.


@dataclass
class Answer:
    names: list[str] = field(default_factory=list)
    types: list[int] = field(default_factory=list)
    parameters: list[int] = field(default_factory=list)
    rows: list[tuple[Any, ...]] = field(default_factory=list)
    state: str | None = None
    message: str = ""
    seconds: float = 0
    status: str = ""

    def __str__(self) -> str:
        rows = f"{len(self.rows)} rows {str(self.rows[:6])[:240]}"
        return (
            f"{self.state} {self.message[:160]} after {rows}, in {self.seconds:.2f} s"
            if self.state
            else f"{rows} in {self.seconds:.2f} s"
        )


def text(value: str) -> bytes:
    return value.encode() + b"\0"


def message(kind: bytes, body: bytes = b"") -> bytes:
    return kind + struct.pack("!i", len(body) + 4) + body


def parse(sql: str, name: str = "", oids: Sequence[int] = ()) -> bytes:
    return message(b"P", text(name) + text(sql) + struct.pack(f"!h{len(oids)}i", len(oids), *oids))


def bind(values: Sequence[str | None] = (), statement: str = "", portal: str = "", binary: bool = False) -> bytes:
    cells = b"".join(
        struct.pack("!i", -1) if v is None else struct.pack("!i", len(v.encode())) + v.encode() for v in values
    )
    return message(
        b"B",
        text(portal) + text(statement) + struct.pack("!hh", 0, len(values)) + cells + struct.pack("!hh", 1, binary),
    )


def describe(kind: bytes = b"P", name: str = "") -> bytes:
    return message(b"D", kind + text(name))


def execute(portal: str = "", rows: int = 0) -> bytes:
    return message(b"E", text(portal) + struct.pack("!i", rows))


SYNC, FLUSH = message(b"S"), message(b"H")


class Client:
    """One connection on loopback. No call raises."""

    def __init__(
        self, address: str, token: str, options: str = "", database: str = "varve", patience_s: float = 100
    ) -> None:
        host, port = address.rsplit(":", 1)
        assert host in ("127.0.0.1", "localhost"), address
        self.address, self.key, self.formats = (host, int(port)), b"", []
        self.socket = socket.create_connection(self.address, timeout=patience_s)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.input, self.token = self.socket.makefile("rb"), token
        fields = ("user", "auditor", "database", database, "options", options, "")
        self.greeting = self.exchange(message(b"", struct.pack("!i", 3 << 16) + b"".join(map(text, fields))))

    def ask(
        self, sql: str, values: Sequence[str | None] | None = None, oids: Sequence[int] = (), binary: bool = False
    ) -> Answer:
        """With values it does what libpq's PQexecParams does. A parameter with no OID is left for the server to infer."""
        if values is None:
            return self.exchange(message(b"Q", text(sql)))
        return self.exchange(
            parse(sql, "", oids) + describe(b"S") + bind(values, binary=binary) + describe() + execute() + SYNC
        )

    def cancel(self) -> None:
        with socket.create_connection(self.address, timeout=10) as other:
            other.sendall(struct.pack("!ii", 16, 80877102) + self.key)
            other.recv(1)

    def close(self) -> None:
        self.input.close()
        self.socket.close()

    def exchange(self, sent: bytes, until: bytes = b"Z") -> Answer:
        answer, start = Answer(), time.monotonic()
        try:
            self.socket.sendall(sent)
            while self._take(answer) not in until:
                pass
        except (OSError, EOFError) as error:
            answer.state, answer.message = answer.state or BROKEN, answer.message or repr(error)
        answer.seconds = time.monotonic() - start
        return answer

    def _take(self, answer: Answer) -> bytes:
        head = self.input.read(5)
        if len(head) < 5:
            raise EOFError("the connection ended")
        kind, body = head[:1], self.input.read(struct.unpack("!i", head[1:])[0] - 4)
        if kind == b"R" and body == struct.pack("!i", 3):
            self.socket.sendall(message(b"p", text(self.token)))
        elif kind == b"K":
            self.key = body
        elif kind == b"Z":
            answer.status = body.decode()
        elif kind == b"E":
            fields = {part[:1]: part[1:].decode(errors="replace") for part in body.split(b"\0") if part}
            answer.state, answer.message = fields[b"C"], fields[b"M"]
        elif kind == b"t":
            answer.parameters = list(struct.unpack(f"!{len(body) // 4}i", body[2:]))
        elif kind == b"T":
            answer.names, answer.types, self.formats, at = [], [], [], 2
            while at < len(body):
                end = body.index(b"\0", at)
                answer.names.append(body[at:end].decode())
                answer.types.append(struct.unpack_from("!i", body, end + 7)[0])
                self.formats.append(body[end + 18])
                at = end + 19
        elif kind == b"D":
            row, at = [], 2
            while at < len(body):
                (length,) = struct.unpack_from("!i", body, at)
                cell, at = body[at + 4 : at + 4 + max(length, 0)], at + 4 + max(length, 0)
                row.append(None if length < 0 else cell if any(self.formats) else cell.decode())
            answer.rows.append(tuple(row))
        return kind


class Books:
    """A cluster's one peer, as its admin uses it."""

    def __init__(self, running: Cluster) -> None:
        self.running = running
        (self.node,) = running.nodes("peer")
        self.token = (running.folder / "token").read_text().strip()
        self.http = Peer(self.node["url"], self.token)

    def save(self, data: list[Any]) -> int:
        reply = write(self.http, data)
        if reply.status != 200:
            raise RuntimeError(f"a write of the set-up gave {reply}")
        return reply.body["t"]

    def connect(self, token: str | None = None, **more: Any) -> Client:
        for _ in range(100):
            client = Client(self.node["sql"], token or self.token, **more)
            # A new token takes a moment to reach the peer.
            if client.greeting.state != "28P01":
                break
            time.sleep(0.2)
        if client.greeting.state:
            raise RuntimeError(f"could not sign in: {client.greeting}")
        return client


@contextlib.contextmanager
def books() -> Iterator[Books]:
    with cluster("--storage", 1, "--peers", 1, "--transactors", 1) as running:
        yield Books(running)


def save_parties(db: Books, count: int) -> None:
    """Each has a unique code from 0 up, and a name with no index."""
    db.save([attribute("party/code", "long", unique="identity"), attribute("party/name", "string")])
    for first in range(0, count, 5000):
        db.save([{"party/code": n, "party/name": f"Party {n}"} for n in range(first, first + 5000)])
