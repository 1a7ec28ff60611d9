"""Which peer a call tries next, and when it gives up."""

import time
from random import SystemRandom

from varve._errors import UnavailableError, UnknownOutcomeError, VarveError
from varve._peer import Peer, UntrustedError

_FIRST_PAUSE_SECONDS = 0.05
_LONGEST_PAUSE_SECONDS = 1.0
_SEARCH_REST = 10


class Peers:
    """A client stays with one peer, whose caches then fit it, until that fails."""

    def __init__(self, peers: list[Peer]) -> None:
        if not peers:
            raise ValueError("give the URL of at least one peer")
        # Each client has an order of its own, so the clients of a failed peer spread over the rest.
        self.all = SystemRandom().sample(peers, len(peers))
        self.current = self.all[0]
        self._next_search = 0.0

    def find_sound(self, stale: Peer) -> Peer | None:
        """Moves to a peer that is up to date. All may be stale, so this takes a small share of the time at most."""
        began = time.monotonic()
        if began < self._next_search:
            return None
        sound = next((peer for peer in self.all if peer is not stale and peer.is_sound()), None)
        ended = time.monotonic()
        self._next_search = ended + max(_LONGEST_PAUSE_SECONDS, _SEARCH_REST * (ended - began))
        self.current = sound or self.current
        return sound

    def leave(self, failed: Peer) -> Peer:
        following = self.all[self.all.index(failed) - 1]
        if self.current is failed:
            self.current = following
        return following


class Failover:
    """The tries of one call: each peer in turn, with a growing pause after each round, until time is up."""

    def __init__(self, peers: Peers, seconds: float) -> None:
        self._peers = peers
        self._seconds = seconds
        self._deadline = 0.0
        self.peer = peers.current
        self.forget_failures()

    def forget_failures(self) -> None:
        self._pause = _FIRST_PAUSE_SECONDS
        self._failures: list[VarveError] = []

    def leave_if_stale(self) -> bool:
        """Tells whether a read of the newest basis is to be made again, on a peer that knows more."""
        sound = self._peers.find_sound(self.peer) if self.peer.is_stale else None
        self.peer = sound or self.peer
        return sound is not None

    def pass_over(self) -> None:
        """Moves on from a peer that has answered, but could not tell what another may."""
        self.peer = self._peers.leave(self.peer)

    def after(self, error: VarveError) -> None:
        """Moves on to the next peer, or raises the error if another try is of no use."""
        if not is_transient(error):
            raise error
        self.peer = self._peers.leave(self.peer)
        now = time.monotonic()
        # One try may take any time, so the clock starts at the first failure, and no peer goes untried.
        if not self._failures:
            self._deadline = now + self._seconds
        self._failures.append(error)
        left, count = self._deadline - now, len(self._peers.all)
        if left <= 0 and len(self._failures) >= count:
            raise error
        if len(self._failures) % count == 0:
            if not any(map(_may_pass, self._failures[-count:])):
                raise error
            time.sleep(min(left, self._pause * SystemRandom().uniform(0.5, 1)))
            self._pause = min(2 * self._pause, _LONGEST_PAUSE_SECONDS)


def is_transient(error: VarveError) -> bool:
    """Tells a failure of a peer from a refusal of the request."""
    return isinstance(error, UnavailableError | UnknownOutcomeError) or type(error) is VarveError


def _may_pass(error: VarveError) -> bool:
    return type(error) not in (UntrustedError, VarveError)
