"""Python's values as typed JSON, which docs/reference/http.md defines."""

import base64
import inspect
import json
import operator
from collections.abc import Callable, Iterable, Iterator, Mapping, Set
from datetime import UTC, date, datetime
from decimal import Decimal
from enum import Enum
from functools import lru_cache
from typing import Any, SupportsIndex
from uuid import UUID

from varve._errors import InvalidError
from varve._values import Bookmark, Keyword, Symbol, Uri, YearZero

MEDIA_TYPE = "application/vnd.varve.typed+json"

_PLAIN = frozenset((str, int, bool, float, type(None)))
_READERS: dict[str, Callable[[Any], object]] = {
    "#bigdec": Decimal,
    "#bigint": int,
    "#bytes": base64.b64decode,
    "#date": date.fromisoformat,
    "#instant": datetime.fromisoformat,
    "#keyword": lru_cache(maxsize=4096)(Keyword),
    "#map": lambda entry: dict([entry]),
    "#symbol": Symbol,
    "#uri": Uri,
    "#uuid": lru_cache(maxsize=16)(UUID),
}


def _untag(fields: dict[str, Any]) -> object:
    if len(fields) == 1:
        for tag in fields:
            if tag in _READERS:
                try:
                    return _READERS[tag](fields[tag])
                except ValueError as error:
                    if tag in ("#date", "#instant") and fields[tag].startswith("0000-"):
                        return YearZero(fields[tag])
                    raise InvalidError(f"Python cannot hold the {tag[1:]} {fields[tag]}: {error}") from None
    return fields


_DECODER = json.JSONDecoder(object_hook=_untag)
_ENCODER = json.JSONEncoder(separators=(",", ":"), allow_nan=False, ensure_ascii=False, check_circular=False)


def decode(body: bytes) -> Any:
    return _DECODER.decode(body.decode())


def encode(tagged: object) -> bytes:
    # Half of a surrogate pair has no form in UTF-8, so it becomes JSON's escape.
    return _ENCODER.encode(tagged).encode(errors="backslashreplace")


def tag(value: object, bookmarks: list[Bookmark]) -> Any:
    """Returns a copy that JSON can hold. Each bookmark becomes its number, and is added to the list."""
    if type(value) in _PLAIN:
        return value
    match value:
        case Enum():
            return tag(value.value, bookmarks)
        case list() | tuple():
            return [item if type(item) in _PLAIN else tag(item, bookmarks) for item in value]
        case dict() | Mapping():
            return _tag_map(value, bookmarks)
        case Decimal():
            return {"#bigdec": str(value)}
        case Keyword():
            return {"#keyword": value}
        case datetime():
            if value.utcoffset() is None:
                raise ValueError(f"{value} has no time zone, so it is no instant: give it a tzinfo")
            return {"#instant": value.astimezone(UTC).isoformat()}
        case date():
            return {"#date": value.isoformat()}
        case Bookmark():
            bookmarks.append(value)
            return value.t
        case UUID():
            return {"#uuid": str(value)}
        case bytes() | bytearray() | memoryview():
            return {"#bytes": base64.b64encode(value).decode()}
        case Symbol():
            return {"#symbol": value}
        case Uri():
            return {"#uri": value}
        case YearZero():
            return {"#instant" if "T" in value else "#date": value}
        case str() | float():
            return value
        case Set():
            # A transaction that is sent again must be the same, and a set's order differs between processes.
            return {"#set": sorted((tag(item, bookmarks) for item in value), key=encode)}
        case Iterator():
            return tag(_drain(value), bookmarks)
        case Iterable():
            return [tag(item, bookmarks) for item in value]
        case SupportsIndex():
            return operator.index(value)
    raise TypeError(f"Varve has no type for a {type(value).__name__}")


def _drain(iterator: Iterator[object]) -> list[object]:
    """A call that is made again would find its iterators empty, and save or ask less than it did the first time."""
    is_new = inspect.isgenerator(iterator) and inspect.getgeneratorstate(iterator) != inspect.GEN_CLOSED
    items = list(iterator)
    if not items and not is_new:
        raise ValueError(f"this {type(iterator).__name__} is empty, perhaps used up by an earlier call: give a list")
    return items


def _tag_map(entries: Mapping[Any, object], bookmarks: list[Bookmark]) -> dict[str, Any]:
    tagged = {}
    for key, value in entries.items():
        if not isinstance(key, str):
            raise TypeError(f"the key {key!r} of a dict is not a string")
        tagged[key] = value if type(value) in _PLAIN else tag(value, bookmarks)
    if len(tagged) == 1 and key.startswith("#"):
        return {"#map": [key, tagged[key]]}
    return tagged
