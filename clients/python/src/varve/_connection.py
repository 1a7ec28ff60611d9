"""The way in."""

import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from datetime import datetime
from os import PathLike
from typing import Self
from uuid import UUID, uuid4

from varve._database import Database
from varve._errors import VarveError
from varve._failover import Peers
from varve._peer import Peer
from varve._reads import Reads
from varve._results import TxResult
from varve._session import Session
from varve._trust import Trust
from varve._values import Bookmark, Moment
from varve._writes import Write


class Connection(Reads):
    """Each read includes all that the connection has written, and is no older than its last. Thread-safe."""

    def transact(
        self,
        data: Iterable[object],
        *,
        key: str | None = None,
        user: str | None = None,
        reason: str | None = None,
        timeout: float | None = None,
    ) -> TxResult:
        """Saves a list of operations, at most once. Give a key to make that hold across calls and processes too."""
        if isinstance(data, str | Mapping):
            raise TypeError(f"a transaction is a list of operations, not a {type(data).__name__}")
        began = time.monotonic(), time.time()
        used = str(uuid4()) if key is None else key
        fields = {"data": data, "key": used, "user": user, "reason": reason}
        try:
            request = self._session.prepare("/v1/transact", fields, timeout)
            return Write(self._session, request, began, key_is_new=key is None).run()
        except VarveError as error:
            error.key = used
            raise

    def db(self, *, at_least: Bookmark | None = None, sync: bool = False) -> Database:
        """Returns the database as it is now. With `sync` it includes every write that anyone has been told is saved."""
        return Database(self._session, self._session.basis({"minT": at_least, "sync": sync or None}))

    def as_of(self, moment: Moment) -> Database:
        """Returns the database as it stood at a time, or after a transaction."""
        if not isinstance(moment, Bookmark | datetime | int):
            raise TypeError(f"{moment!r} is not a datetime with a time zone, a Bookmark or a transaction's number")
        return Database(self._session, moment)

    @property
    def policy_applies(self) -> bool:
        """Whether the last reply said that a policy applies, so that facts may be hidden from this token."""
        return self._session.policy_applies

    def close(self) -> None:
        """Closes the sockets that are not in use."""
        for peer in self._session.peers.all:
            peer.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()


def connect(
    peers: str | Sequence[str],
    *,
    token: str | Callable[[], str],
    database: UUID | str | None = None,
    ca_file: str | PathLike[str] | None = None,
    crl_file: str | PathLike[str] | None = None,
    timeout: float = 5,
    retry_for: float = 30,
) -> Connection:
    """Returns a connection, without calling a peer yet.

    Args:
        peers: The URLs of one or more peers.
        token: A token, or a function that is asked for the current one before each request.
        database: The database's identity, which is needed once it has been restored or recovered.
        ca_file: The cluster's `authority.crt`. Without it, HTTPS trusts the system's authorities.
        crl_file: The cluster's `authority.crl`, which lists the certificates that are no longer trusted.
        timeout: The seconds that one peer has for a call.
        retry_for: The seconds for which a call is tried again after its first failure. Each peer gets one try anyway.
    """
    trust = Trust(ca_file, crl_file) if ca_file or crl_file else None
    urls = [peers] if isinstance(peers, str) else peers
    current_token = (lambda: token) if isinstance(token, str) else token
    identity = UUID(database) if isinstance(database, str) else database
    return Connection(
        Session(Peers([Peer(url, current_token, trust) for url in urls]), identity, timeout, retry_for), None
    )
