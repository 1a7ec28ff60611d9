"""Streams that go on at another peer if theirs fails."""

import zlib
from collections.abc import Generator, Iterator
from http.client import HTTPResponse
from typing import Any

from varve import _codec
from varve._errors import ForbiddenError, VarveError, from_reply
from varve._failover import Failover
from varve._peer import NoReplyError
from varve._session import Request, Session

_CHUNK_BYTES = 1 << 16
_ROW = b'{"row":'
_PULSE = b'{"wait":true}\n'


class _LeftStaleError(Exception):
    """Closes a reply that is not to be read."""


class Stream:
    """After a failure it asks again at the same basis, and skips what it has given. Every peer has the same order."""

    def __init__(self, session: Session, request: Request) -> None:
        self._session = session
        self._request = request
        self._given = 0
        self._given_crc = 0

    def parts(self) -> Generator[list[Any], None, None]:
        failover = self._session.failover()
        while True:
            given_before = self._given
            try:
                yield from self._parts_from(failover)
                return
            except _LeftStaleError:
                pass
            except VarveError as error:
                if self._given > given_before:
                    failover.forget_failures()
                failover.after(error)

    def _parts_from(self, failover: Failover) -> Iterator[list[Any]]:
        request = self._request
        with failover.peer.open(request.path, _codec.encode(request.fields), request.timeout) as response:
            if request.is_newest and failover.leave_if_stale():
                raise _LeftStaleError
            for lines in self._unseen(self._row_lines(response)):
                # Parsing many rows as one array saves a call and an object for each. JSON escapes newlines in text.
                rows = _codec.decode(b"[%b]" % lines[len(_ROW) : -2].replace(b"}\n" + _ROW, b","))
                self._given += lines.count(b"\n")
                self._given_crc = zlib.crc32(lines, self._given_crc)
                yield rows

    def _row_lines(self, response: HTTPResponse) -> Iterator[bytes]:
        """Gives the lines between the first and the last, many at a time."""
        has_begun = has_ended = False
        for lines in _whole_lines(response):
            if not has_begun:
                has_begun = True
                first, _, lines = lines.partition(b"\n")
                head = self._session.accept(self._request, first)
                self._request.pin("asOf", head)
            lines = lines.replace(_PULSE, b"")
            last = lines.rfind(b"\n", 0, -1) + 1
            if lines and not lines.startswith(_ROW, last):
                lines, ending = lines[:last], _codec.decode(lines[last:])
                if "error" in ending:
                    raise from_reply(ending["error"])
                has_ended = "end" in ending
            yield lines
        if not has_ended:
            raise NoReplyError("the stream was cut short")

    def _unseen(self, parts: Iterator[bytes]) -> Iterator[bytes]:
        to_skip, crc = self._given, 0
        given_crc = self._given_crc
        for part in parts:
            *skipped, rest = part.split(b"\n", to_skip)
            to_skip -= len(skipped)
            crc = zlib.crc32(part[: len(part) - len(rest)], crc)
            if rest:
                _require_same(crc, given_crc)
                yield rest
        _require_same(crc, given_crc)


def _require_same(skipped_crc: int, given_crc: int) -> None:
    if skipped_crc != given_crc:
        raise ForbiddenError("the stream was cut short, and your rights have changed since it began: start it again")


def _whole_lines(response: HTTPResponse) -> Iterator[bytes]:
    unfinished: list[bytes] = []
    while chunk := response.read1(_CHUNK_BYTES):
        end = chunk.rfind(b"\n") + 1
        if end:
            yield b"".join([*unfinished, chunk[:end]])
            unfinished.clear()
        unfinished.append(chunk[end:])
