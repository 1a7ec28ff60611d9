"""The database as it stood at one moment."""

from varve._reads import Reads
from varve._values import Bookmark


class Database(Reads):
    """It never changes, so its reads always agree, whichever peers answer them. Thread-safe."""

    # Not a cached_property, whose lock in Python 3.11 a forked child may inherit held.
    _bookmark: Bookmark | None = None

    @property
    def bookmark(self) -> Bookmark:
        """The last transaction that it includes. Unless it was made from a bookmark, this asks a peer."""
        if isinstance(self._moment, Bookmark):
            return self._moment
        self._bookmark = self._bookmark or self._session.basis({"asOf": self._moment})
        return self._bookmark

    def __repr__(self) -> str:
        return f"<Database as of {self._moment}>"
