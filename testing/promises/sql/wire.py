"""Records statements of SQL as calls, over PostgreSQL's simple query protocol."""

import asyncio
import json
import struct

from record import HANDSHAKE_S, TIMEOUT_MS, Call, Recorder, Stream
from support import Json

PORT = 7481
ASK_FOR_TLS, VERSION = 80877103, 3 << 16
ERRORS = {
    "22023": (400, "invalid"), "55000": (503, "not-ready"), "58000": (503, "unavailable"),
    "53000": (503, "overloaded"), "57014": (504, "timeout"), "57P01": (503, "unavailable"),
}  # fmt: skip
"""By docs/guide/sql-clients.md, the status and code that HTTP gives for each SQLSTATE."""


def _message(kind: bytes, body: bytes) -> bytes:
    return kind + struct.pack("!i", len(body) + 4) + body


def _cells(row: bytes) -> list[str | None]:
    cells, at = [], 2
    while at < len(row):
        (size,) = struct.unpack_from("!i", row, at)
        cells.append(None if size < 0 else row[at + 4 : at + 4 + size].decode())
        at += 4 + max(size, 0)
    return cells


async def _answer(reader: asyncio.StreamReader, last: bytes = b"Z") -> tuple[list[list[str | None]], Json]:
    """The rows and the error that come before a message of the kind `last`, or up to a fatal error."""
    rows, error = [], {}
    while True:
        kind, size = struct.unpack("!ci", await reader.readexactly(5))
        body = await reader.readexactly(size - 4)
        if kind == b"D":
            rows.append(_cells(body))
        elif kind == b"E":
            error = {field[0]: field[1:] for field in body.decode().split("\0") if field}
        if kind == last or error.get("S") == "FATAL":
            return rows, error


class SqlRecorder(Recorder):
    async def connect(self, peer: str, fresh: bool = False) -> Stream:
        if stream := self._reusable(peer):
            return stream
        async with asyncio.timeout(HANDSHAKE_S):
            host = self.access.peers[peer].split(":")[0]
            reader, writer = await asyncio.open_connection(host, PORT)
            try:
                writer.write(_message(b"", struct.pack("!i", ASK_FOR_TLS)))
                await reader.readexactly(1)
                await writer.start_tls(self.tls, server_hostname=host)
                writer.write(_message(b"", struct.pack("!i", VERSION) + b"user\0auditor\0database\0varve\0\0"))
                for last, reply in (b"R", _message(b"p", self.access.token.encode() + b"\0")), (b"Z", b""):
                    if error := (await _answer(reader, last))[1]:
                        raise ConnectionRefusedError(error)
                    writer.write(reply)
            except BaseException:
                writer.transport.abort()
                raise
            return reader, writer

    def _request(self, made: Call) -> bytes:
        settings = {
            "statement_timeout": made.tags.get("timeout_ms", TIMEOUT_MS),
            "varve.as_of": made.body.get("asOf", "newest"),
            "varve.at_least": made.body.get("minT", 0),
        }
        text = "".join(f"SET {name} = '{value}'; " for name, value in settings.items())
        return _message(b"Q", f"{text}{made.body['sql']}; SHOW varve.last_t\0".encode())

    async def _reply(self, reader: asyncio.StreamReader, made: Call) -> tuple[int, bytes]:
        rows, error = await _answer(reader)
        if not error:
            return 200, json.dumps({"t": int(rows[-1][0] or 0), "result": rows[:-1]}).encode()
        status, code = ERRORS.get(error["C"], (500, error["C"]))
        return status, json.dumps({"error": {"code": code, "message": error["M"]}}).encode()
