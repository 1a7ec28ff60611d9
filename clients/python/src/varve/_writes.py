"""Sends a transaction until its outcome is known. docs/guide/transactions.md has the rules of keys and attempts."""

import time
from typing import Any

from varve import _codec
from varve._errors import (
    ConflictError,
    ForbiddenError,
    NotSentError,
    UnauthorizedError,
    UnavailableError,
    UnknownOutcomeError,
    VarveError,
)
from varve._failover import is_transient
from varve._peer import NoReplyError
from varve._results import TxResult
from varve._session import Request, Session

_INQUIRY = -1
"""An attempt that never commits. It gets the saved reply if there is one, and otherwise the highest refused attempt."""

_MOST_SENT_ANEW = 5
"""Behind a proxy that delivers every request twice, no attempt would ever hear why it was refused."""

_MOST_INQUIRIES = 20
"""Each dates a refusal to within its own round trip, so a quicker one may tell what a slow one could not."""


class Write:
    """Takes the `time.monotonic` and the `time.time` at which its call began."""

    def __init__(self, session: Session, request: Request, began: tuple[float, float], *, key_is_new: bool) -> None:
        self._session = session
        self._request = request
        self._began = began
        self._key_is_new = key_is_new
        self._failover = session.failover()
        self._in_doubt = False
        """Whether a copy that this call sent may have committed, or still may."""

    def run(self) -> TxResult:
        key = self._request.fields["key"]
        try:
            reply = self._settle()
            return TxResult(reply["t"], self._request.bookmark(reply), reply["instant"], reply["tempids"], key)
        except BaseException as error:
            if not self._in_doubt and not isinstance(error, UnknownOutcomeError):
                raise
            advice = f"the transaction may have been saved, so send it again with key={key!r}"
            if not isinstance(error, Exception):
                error.add_note(advice)
                raise
            raise UnknownOutcomeError(f"{advice}. The last failure: {error}") from error

    def _settle(self) -> dict[str, Any]:
        attempt, sent_anew = 0, 0
        while True:
            outcome = self._send(attempt)
            if isinstance(outcome, dict):
                return outcome
            if _highest_refused(outcome) is None and (
                isinstance(outcome, ConflictError) or (self._key_is_new and not self._in_doubt)
            ):
                self._in_doubt = False
                raise outcome
            following = self._inquire(attempt, outcome)
            if isinstance(following, dict):
                return following
            if sent_anew == _MOST_SENT_ANEW:
                raise outcome
            attempt, sent_anew = following, sent_anew + 1

    def _inquire(self, attempt: int, outcome: VarveError) -> dict[str, Any] | int:
        """Returns the saved reply, or the attempt at which to send the request anew. Otherwise it raises.

        A refusal that came during this call may have been told to another, as the end of all calls before it.
        """
        was_judged = _highest_refused(outcome) is None
        for _ in range(_MOST_INQUIRIES):
            asked = self._micros()
            inquiry = self._send(_INQUIRY)
            heard = self._micros()
            if isinstance(inquiry, dict):
                return inquiry
            highest = _highest_refused(inquiry)
            if not isinstance(inquiry, ConflictError) or highest is None or highest < attempt:
                raise self._unsettled(outcome, inquiry)
            self._in_doubt = False
            least, most = inquiry._age_micros
            if least > heard or (self._key_is_new and not was_judged):
                return highest + 1
            if was_judged or attempt > 0 or most < asked:
                raise outcome
            if least == 0:
                self._failover.pass_over()
        raise UnavailableError(
            "no writer could tell whether this call began before its key was refused, so it saved nothing:"
            " send it again if it is still meant. A peer or a writer of 0.7.0 can never tell, so upgrade any such first"
        )

    def _unsettled(self, outcome: VarveError, inquiry: VarveError) -> VarveError:
        """Chooses the error of an attempt that the writer is not known to have refused."""
        if isinstance(inquiry, ConflictError) and inquiry.reason == "key-reused":
            self._in_doubt = False
            return inquiry
        for refusal in (inquiry, outcome):
            # A peer turns a token without the role away unread, whatever an earlier call has done with the key.
            if isinstance(refusal, ForbiddenError) and not self._key_is_new:
                self._in_doubt = True
                return refusal
        return inquiry if isinstance(inquiry, UnauthorizedError) or isinstance(outcome, ConflictError) else outcome

    def _micros(self) -> float:
        """Returns the call's age. One clock stops while the machine is suspended, and the other can be set back."""
        return max(time.monotonic() - self._began[0], time.time() - self._began[1]) * 1e6

    def _send(self, attempt: int) -> dict[str, Any] | VarveError:
        """Returns a reply or a refusal, and raises if none comes in time."""
        request = self._request
        body = _codec.encode({**request.fields, "attempt": attempt})
        while True:
            # The doubt starts before the copy leaves, so that no failure can come between the two.
            doubted_before, self._in_doubt = self._in_doubt, True
            try:
                reply = self._failover.peer.call(request.path, body, request.timeout)
            except VarveError as error:
                # A peer's `unavailable` ends no doubt, since a proxy may have delivered the request to another first.
                if attempt == _INQUIRY or isinstance(error, NotSentError) or not is_transient(error):
                    self._in_doubt = doubted_before
                if not is_transient(error):
                    return error
                self._failover.after(error)
                continue
            try:
                return self._session.accept(request, reply)
            except NoReplyError as error:
                self._failover.after(error)


def _highest_refused(error: VarveError) -> int | None:
    return int(error.actual) if isinstance(error, ConflictError) and error.reason == "refused-before" else None
