"""The database as it stood at one moment."""

from functools import cached_property

from varve._reads import Reads
from varve._values import Bookmark


class Database(Reads):
    """It never changes, so its reads always agree, whichever peers answer them. Thread-safe."""

    @cached_property
    def bookmark(self) -> Bookmark:
        """The last transaction that it includes. Unless it was made from a bookmark, this asks a peer."""
        return self._moment if isinstance(self._moment, Bookmark) else self._session.basis({"asOf": self._moment})

    def __repr__(self) -> str:
        return f"<Database as of {self._moment}>"
