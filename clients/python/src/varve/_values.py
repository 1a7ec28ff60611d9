"""The kinds of value for which Python has no type of its own."""

from collections.abc import Sequence
from dataclasses import dataclass
from datetime import datetime
from typing import TypeAlias
from uuid import UUID


class _Text(str):
    __slots__ = ()

    def __repr__(self) -> str:
        return f"{type(self).__name__}({str(self)!r})"


class Keyword(_Text):
    """A name such as `status/open`, without its colon. Where an entity is expected, it is an ident."""

    __slots__ = ()


class Symbol(_Text):
    """A value of the type `symbol`."""

    __slots__ = ()


class Uri(_Text):
    """A value of the type `uri`."""

    __slots__ = ()


class YearZero(_Text):
    """The ISO 8601 text of a date or an instant in the year 0, which Python's own types cannot hold."""

    __slots__ = ()


@dataclass(frozen=True, slots=True)
class Bookmark:
    """A transaction's number with the identity of its database. `str` and `parse` store it as text, as Java does."""

    database: UUID
    t: int

    def __str__(self) -> str:
        return f"{self.t}@{self.database}"

    @staticmethod
    def parse(text: str) -> "Bookmark":
        t, _, database = text.partition("@")
        try:
            if t.isdecimal():
                return Bookmark(UUID(database), int(t))
        except ValueError:
            pass
        raise ValueError(f"{text!r} is not a bookmark: write it as NUMBER@IDENTITY")


Moment: TypeAlias = Bookmark | datetime | int
"""A bookmark, a time with a zone, or the number of a transaction."""

Entity: TypeAlias = int | Keyword | Sequence[object]
"""An id, an ident, or a lookup ref such as `("claim/number", "C-1")`."""
