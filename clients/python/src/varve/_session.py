"""What a connection remembers between calls: which database it means, and how far it has seen."""

import math
import os
import threading
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, TypeVar
from urllib.parse import urlencode
from uuid import UUID

from varve import _codec
from varve._errors import LostHistoryError, VarveError
from varve._failover import Failover, Peers
from varve._peer import NoReplyError
from varve._values import Bookmark, Keyword

_T = TypeVar("_T")
_GETS = ("/v1/log", "/v1/schema", "/v1/checkpoint")


@dataclass(slots=True)
class Request:
    """A call whose fields are ready to be sent."""

    path: str
    fields: dict[str, Any]
    timeout: float

    @property
    def is_newest(self) -> bool:
        return "asOf" not in self.fields and "to" not in self.fields

    def bookmark(self, reply: Mapping[str, Any]) -> Bookmark:
        """Returns a reply's basis in the database that was named, though a restored one may have answered."""
        named = UUID(self.fields["db"]) if "db" in self.fields else reply.get("origin", reply["db"])
        return Bookmark(named, reply["t"])

    def pin(self, end: str, reply: Mapping[str, Any]) -> None:
        """Makes the request keep a reply's basis when it is sent again."""
        if self.is_newest:
            self.fields["db"] = str(reply["db"])
        self.fields[end] = reply["t"]


class Session:
    """Thread-safe."""

    _lock = threading.Lock()

    @classmethod
    def renew_lock(cls) -> None:
        """A forked child may inherit the lock held, with no thread to release it."""
        cls._lock = threading.Lock()

    def __init__(self, peers: Peers, database: UUID | None, timeout: float, retry_for: float) -> None:
        self.peers = peers
        self.database = database
        self.policy_applies = False
        self._timeout = timeout
        self._retry_for = retry_for
        self._newest_t = 0

    def prepare(
        self, path: str, fields: Mapping[str, object], timeout: float | None, database: UUID | None = None
    ) -> Request:
        """Only the check of a bookmark gives `database`. Any other request names the session's, or none."""
        timeout = self._timeout if timeout is None else timeout
        bookmarks: list[Bookmark] = []
        tagged = {name: _codec.tag(value, bookmarks) for name, value in fields.items() if value is not None}
        if bookmarks and not (database or self.database):
            # A database that was never restored tells its identity, and its bookmarks then need no check.
            with suppress(LostHistoryError):
                self.basis({}, timeout)
        database = database or self.database
        for bookmark in bookmarks:
            # A request names one database. Another's number means the same in it only if the peer accepts it.
            if bookmark.database != database:
                self.basis({"asOf": bookmark}, timeout, bookmark.database)
        tagged["timeoutMs"] = math.ceil(timeout * 1000)
        if database:
            tagged["db"] = str(database)
        request = Request(path, tagged, timeout)
        if request.is_newest and path != "/v1/transact":
            tagged["minT"] = max(tagged.get("minT", 0), self._newest_t)
        return request

    def read(self, request: Request) -> dict[str, Any]:
        return self.fetch(request, lambda body: self.accept(request, body))

    def fetch(self, request: Request, parse: Callable[[bytes], _T]) -> _T:
        """Makes a call that changes nothing, on as many peers as it takes."""
        path, body = request.path, None
        if path in _GETS:
            path += "?" + urlencode({name: _in_url(value) for name, value in request.fields.items()})
        else:
            body = _codec.encode(request.fields)
        failover = self.failover()
        while True:
            try:
                reply = failover.peer.call(path, body, request.timeout)
                if not (request.is_newest and failover.leave_if_stale()):
                    return parse(reply)
            except VarveError as error:
                failover.after(error)

    def basis(
        self, fields: Mapping[str, object], timeout: float | None = None, database: UUID | None = None
    ) -> Bookmark:
        """Finds a basis by the cheapest read that there is."""
        probe = {"entity": Keyword("db/ident"), "pattern": ["db/id"], **fields}
        request = self.prepare("/v1/pull", probe, timeout, database)
        return request.bookmark(self.read(request))

    def accept(self, request: Request, body: bytes) -> dict[str, Any]:
        """Reads a reply, or the first line of a stream, and notes its basis."""
        reply = parse_whole(body)
        if not (isinstance(reply, dict) and isinstance(reply.get("db"), UUID)):
            raise NoReplyError("the reply is not typed JSON")
        self.policy_applies = reply.get("policy", False)
        # A restored database answers for its parent's past too, under its own identity. But it refuses to
        # write or to show its newest basis unless it is named, so this never adopts one.
        if request.is_newest:
            with self._lock:
                self.database = self.database or reply["db"]
                self._newest_t = max(self._newest_t, reply["t"])
        return reply

    def failover(self) -> Failover:
        return Failover(self.peers, self._retry_for)


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=Session.renew_lock)


def parse_whole(body: bytes) -> Any:
    try:
        return _codec.decode(body)
    except ValueError:
        raise NoReplyError("the reply was cut short, or is not from a peer") from None


def _in_url(tagged: object) -> object:
    return next(iter(tagged.values())) if isinstance(tagged, dict) else tagged
