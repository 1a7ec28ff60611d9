"""Sends a transaction until its outcome is known. docs/guide/transactions.md has the rules of keys and attempts."""

from typing import Any

from varve import _codec
from varve._errors import (
    ConflictError,
    ForbiddenError,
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


class Write:
    def __init__(self, session: Session, request: Request, *, key_is_new: bool) -> None:
        self._session = session
        self._request = request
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
            unknown = UnknownOutcomeError(f"{advice}. The last failure: {error}")
            unknown.key = key
            raise unknown from error

    def _settle(self) -> dict[str, Any]:
        attempt, is_fresh, sent_anew = 0, self._key_is_new, 0
        while True:
            outcome = self._send(attempt)
            if isinstance(outcome, dict):
                return outcome
            is_verdict = is_fresh and _highest_refused(outcome) is None
            if (is_verdict and not self._in_doubt and not self._hides_key(outcome)) or _has_reason(
                outcome, "key-reused"
            ):
                break
            # An earlier call may have used a higher attempt, or the peer may never have passed this one on.
            inquiry = self._send(_INQUIRY)
            if isinstance(inquiry, dict):
                return inquiry
            if isinstance(inquiry, UnauthorizedError):
                raise inquiry
            highest = _highest_refused(inquiry)
            if highest is None or highest < attempt:
                for refusal in filter(self._hides_key, (outcome, inquiry)):
                    self._in_doubt, outcome = True, refusal
                raise outcome
            if is_verdict or sent_anew == _MOST_SENT_ANEW:
                break
            self._in_doubt = False
            attempt, is_fresh, sent_anew = highest + 1, True, sent_anew + 1
        self._in_doubt = False
        raise outcome

    def _hides_key(self, refusal: VarveError) -> bool:
        """A peer turns a token without the role away unread, whatever an earlier call has done with the key."""
        return isinstance(refusal, ForbiddenError) and not self._key_is_new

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
                if attempt == _INQUIRY or _saved_nothing(error):
                    self._in_doubt = doubted_before
                if not is_transient(error):
                    return error
                self._failover.after(error)
                continue
            try:
                return self._session.accept(request, reply)
            except NoReplyError as error:
                self._failover.after(error)


def _saved_nothing(error: VarveError) -> bool:
    if isinstance(error, UnavailableError):
        return not isinstance(error, NoReplyError) and error.code != "timeout"
    return not is_transient(error)


def _has_reason(error: VarveError, reason: str) -> bool:
    return isinstance(error, ConflictError) and error.reason == reason


def _highest_refused(error: VarveError) -> int | None:
    return int(error.actual) if isinstance(error, ConflictError) and error.reason == "refused-before" else None
