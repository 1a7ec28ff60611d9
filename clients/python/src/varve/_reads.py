"""The reads that a connection and a database value share."""

from collections.abc import Generator, Iterable, Iterator, Mapping, Sequence
from operator import itemgetter
from typing import Any, Literal

from varve._errors import TooLargeError
from varve._results import Attribute, Change, Diff, Fact, History, Page, Transaction
from varve._rows import Rows
from varve._session import Request, Session, parse_whole
from varve._streams import Stream
from varve._values import Bookmark, Entity, Moment

_HISTORY_PAGE = 5000
_FACT = itemgetter(*Fact._fields)
_CHANGE = itemgetter(*Change._fields)
_ATTRIBUTE = itemgetter(*Attribute._fields)


def _changes(reply: Mapping[str, Any]) -> tuple[list[Change], list[int]]:
    return list(map(Change._make, map(_CHANGE, reply["result"]))), reply.get("otherHolders", [])


def _facts(rows: list[Any]) -> list[Fact]:
    return list(map(Fact._make, map(_FACT, rows)))


def _transactions(request: Request, reply: Mapping[str, Any]) -> list[Transaction]:
    database = request.bookmark(reply).database
    return [
        Transaction(
            entry["t"],
            Bookmark(database, entry["t"]),
            entry["instant"],
            entry["author"],
            entry["user"],
            entry["reason"],
            _facts(entry["facts"]),
        )
        for entry in reply["result"]
    ]


class Reads:
    """A `Connection`, which reads the newest basis each time, or a `Database`, which always reads the same one.

    `timeout` replaces the connection's for one call. `with_` is a transaction to apply first, without saving it.
    """

    def __init__(self, session: Session, moment: Moment | None) -> None:
        self._session = session
        self._moment = moment

    def pull(
        self,
        pattern: str | Sequence[object],
        entity: Entity,
        *,
        with_: Iterable[object] | None = None,
        timeout: float | None = None,
    ) -> dict[str, Any] | None:
        """Returns an entity as a tree of dicts and lists, or None if it has no facts."""
        fields = {"pattern": pattern, "entity": entity, "with": with_}
        tree: dict[str, Any] | None = self._read("/v1/pull", fields, timeout)["result"]
        return tree

    def query(
        self,
        query: str,
        *args: object,
        history: bool = False,
        since: Moment | None = None,
        with_: Iterable[object] | None = None,
        timeout: float | None = None,
    ) -> Any:
        """Returns the whole answer to a Datalog query, shaped as its `:find` asks."""
        fields = {"query": query, "args": args, "history": history or None, "since": since, "with": with_}
        return self._read("/v1/query", fields, timeout)["result"]

    def page(
        self,
        query: str,
        *args: object,
        limit: int,
        cursor: str | None = None,
        history: bool = False,
        since: Moment | None = None,
        timeout: float | None = None,
    ) -> Page:
        """Returns at most `limit` rows. A cursor keeps the first page's basis, in any process."""
        fields = {"query": query, "args": args, "history": history or None, "since": since}
        request = self._prepare("/v1/query", {**fields, "limit": limit, "cursor": cursor}, timeout)
        reply = self._session.read(request)
        return Page(reply["result"], reply.get("next"), request.bookmark(reply))

    def stream(
        self,
        query: str,
        *args: object,
        history: bool = False,
        since: Moment | None = None,
        timeout: float | None = None,
    ) -> Generator[Any, None, None]:
        """Gives the rows of a query as they arrive, however many. `timeout` bounds the wait for each part."""
        fields = {"query": query, "args": args, "history": history or None, "since": since, "stream": True}
        return Rows(Stream(self._session, self._prepare("/v1/query", fields, timeout)).parts)

    def datoms(
        self,
        index: Literal["eavt", "aevt", "avet", "vaet"],
        *components: object,
        start: object = None,
        end: object = None,
        history: bool = False,
        since: Moment | None = None,
        timeout: float | None = None,
    ) -> Generator[Fact, None, None]:
        """Streams the facts of an index. With `avet` and one attribute, `start` <= value < `end`."""
        fields = {"index": index, "components": components, "start": start, "end": end}
        request = self._prepare("/v1/datoms", {**fields, "history": history or None, "since": since}, timeout)
        stream = Stream(self._session, request)
        return Rows(lambda: (_facts(part) for part in stream.parts()))

    def history(
        self,
        entity: Entity,
        attribute: str | None = None,
        *,
        components: bool = False,
        start: Moment | None = None,
        timeout: float | None = None,
    ) -> History:
        """Gives the changes to an entity, and with `components` to its parts, oldest first. `start` is included."""
        fields = {"entity": entity, "attribute": attribute, "components": components, "from": start}
        request = self._prepare("/v1/history", {**fields, "limit": _HISTORY_PAGE}, timeout)
        return History(lambda: map(_changes, self._pages(request, "asOf", "cursor")))

    def diff(self, entity: Entity, since: Moment, *, timeout: float | None = None) -> Diff:
        """Returns the net changes to an entity and its components after a moment."""
        reply = self._session.read(self._prepare("/v1/diff", {"entity": entity, "from": since}, timeout, "to"))
        return Diff(*_changes(reply))

    def log(self, start: Moment | None = None, *, timeout: float | None = None) -> Iterator[Transaction]:
        """Gives the transactions from `start` to the basis, both included."""
        request = self._prepare("/v1/log", {"from": start}, timeout, "to")
        return Rows(lambda: (_transactions(request, reply) for reply in self._pages(request, "to", "from")))

    def schema(self) -> list[Attribute]:
        """Returns every attribute, the built-in ones too."""
        return list(map(Attribute._make, map(_ATTRIBUTE, self._read("/v1/schema", {}, None)["result"])))

    def checkpoint(self) -> str:
        """Returns the signed checkpoint of the log up to the basis, to be kept outside the database."""
        return str(self._read("/v1/checkpoint", {}, None)["checkpoint"])

    def export(self, entity: Entity, *, timeout: float | None = None) -> bytes:
        """Returns an entity's history with proofs, as the file that `varve check` reads."""

        def checked(body: bytes) -> bytes:
            parse_whole(body)
            return body

        return self._session.fetch(self._prepare("/v1/export", {"entity": entity}, timeout), checked)

    def _read(self, path: str, fields: Mapping[str, object], timeout: float | None) -> dict[str, Any]:
        return self._session.read(self._prepare(path, fields, timeout))

    def _prepare(self, path: str, fields: Mapping[str, object], timeout: float | None, end: str = "asOf") -> Request:
        return self._session.prepare(path, {**fields, end: self._moment}, timeout)

    def _pages(self, request: Request, end: str, position: str) -> Iterator[dict[str, Any]]:
        """Keeps its place in the request, so that another can go on after a failure."""
        while True:
            try:
                reply = self._session.read(request)
            except TooLargeError:
                # A limit counts rows, and a reply is bounded in bytes.
                if request.fields.get("limit", 1) == 1:
                    raise
                request.fields["limit"] = max(1, request.fields["limit"] // 16)
                continue
            yield reply
            if "next" not in reply:
                return
            request.pin(end, reply)
            request.fields[position] = reply["next"]
            if "limit" in request.fields:
                request.fields["limit"] = min(_HISTORY_PAGE, request.fields["limit"] * 2)
