"""Rows that arrive a part at a time."""

from collections.abc import Callable, Generator, Iterator
from typing import Any, TypeVar

from varve._errors import VarveError

_T = TypeVar("_T")


class Rows(Generator[_T, None, None]):
    """One that has raised a `VarveError` can be asked again, and goes on where it was. A plain generator would end."""

    def __init__(self, rest: Callable[[], Generator[list[_T], None, None]]) -> None:
        """Takes a function that gives the parts which it has not given yet."""
        self._rest = rest
        self._parts = rest()
        self._part: Iterator[_T] = iter(())
        self._is_broken = False

    def __next__(self) -> _T:
        while True:
            for row in self._part:
                return row
            self._fetch()

    def send(self, value: None) -> _T:
        return next(self)

    def throw(self, *error: Any) -> _T:
        self._part = iter(())
        self._parts.throw(*error)
        raise StopIteration

    def _fetch(self) -> None:
        if self._is_broken:
            raise RuntimeError("this read was interrupted, and may have lost its place: ask for it again")
        # Anything else, such as a KeyboardInterrupt, may come between a part's being counted and its arrival here.
        self._is_broken = True
        try:
            self._part = iter(next(self._parts))
        except StopIteration:
            self._is_broken = False
            raise
        except VarveError:
            self._parts = self._rest()
            self._is_broken = False
            raise
        self._is_broken = False
