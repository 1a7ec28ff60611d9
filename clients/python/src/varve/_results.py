"""What calls return."""

from collections.abc import Callable, Generator, Iterable, Iterator
from dataclasses import dataclass
from datetime import datetime
from typing import Any, NamedTuple

from varve._rows import Rows
from varve._values import Bookmark, Keyword


@dataclass(frozen=True, slots=True)
class TxResult:
    """A transaction that is saved. `tempids` gives the entity that each temporary name became."""

    t: int
    bookmark: Bookmark
    instant: datetime
    tempids: dict[str, int]
    key: str


class Fact(NamedTuple):
    """Transaction `t` asserted, or else retracted, that attribute `a` of entity `e` has the value `v`."""

    e: int
    a: Keyword
    v: Any
    t: int
    added: bool


class Change(NamedTuple):
    """A fact, with when, by whom and why it was changed."""

    e: int
    a: Keyword
    v: Any
    t: int
    added: bool
    instant: datetime
    author: str
    user: str | None
    reason: str | None


class History(Rows[Change]):
    """An entity's changes, oldest first. It fetches a page at a time, as they are needed."""

    def __init__(self, pages: Callable[[], Iterator[tuple[list[Change], list[int]]]]) -> None:
        self._other_holders: list[int] | None = None

        def changes() -> Generator[list[Change], None, None]:
            for page, self._other_holders in pages():
                yield page

        super().__init__(changes)

    @property
    def other_holders(self) -> list[int]:
        """The other entities that have had the lookup ref's value. Their changes are not among these."""
        while self._other_holders is None:
            self._fetch()
        return self._other_holders


class Diff(list[Change]):
    """An entity's net changes. `other_holders` is as in a `History`."""

    def __init__(self, changes: Iterable[Change], other_holders: list[int]) -> None:
        super().__init__(changes)
        self.other_holders = other_holders


@dataclass(frozen=True, slots=True)
class Transaction:
    """An entry of the log."""

    t: int
    bookmark: Bookmark
    instant: datetime
    author: str
    user: str | None
    reason: str | None
    facts: list[Fact]


@dataclass(frozen=True, slots=True)
class Page:
    """Some rows of a query. `next` is the cursor of the following page, or None on the last."""

    rows: list[Any]
    next: str | None
    bookmark: Bookmark


class Attribute(NamedTuple):
    """An attribute of the schema. `type` is a name such as `bigdec`."""

    id: int
    ident: Keyword
    type: str
    many: bool
    unique: bool
    component: bool
