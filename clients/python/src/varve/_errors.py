"""Failures. Their codes are those of docs/reference/http.md."""

import math
from collections.abc import Mapping
from typing import Any


class VarveError(Exception):
    """Any failure of a call. That of a write has its `key`, with which it can be sent again without saving twice."""

    code: str = "internal"
    key: str | None = None


class InvalidError(VarveError):
    """The request is malformed, names an unknown attribute, or has a value of the wrong type."""

    code = "invalid"


class UnauthorizedError(VarveError):
    """The token is not accepted."""

    code = "unauthorized"


class ForbiddenError(VarveError):
    """The token's role, or the database's policy, does not allow the call."""

    code = "forbidden"


class ConflictError(VarveError):
    """The transaction disagrees with the database or with itself. docs/guide/transactions.md explains the fields."""

    code = "conflict"
    reason: str
    path: list[str | int]
    expected: Any
    actual: Any
    _age_micros: tuple[float, float]


class LostHistoryError(VarveError):
    """The database was restored or recovered, and the call does not name the new one, or asks for what was lost."""

    code = "lost-history"


class TooLargeError(VarveError):
    """The call passes a limit."""

    code = "too-large"


class UnavailableError(VarveError):
    """No peer could answer in time. The code is `unavailable`, `overloaded`, `not-ready` or `timeout`."""

    code = "unavailable"


class NotSentError(UnavailableError):
    """The request never left this process."""


class UnknownOutcomeError(VarveError):
    """The transaction may have been saved. To find out, send it again with `key`."""

    code = "unknown-outcome"
    key: str


_CLASSES = {kind.code: kind for kind in VarveError.__subclasses__()} | dict.fromkeys(
    ("overloaded", "not-ready", "timeout"), UnavailableError
)


def from_reply(fields: Mapping[str, Any]) -> VarveError:
    # A peer calls a keyed write without the role unauthorized. The client knows by itself whether that settles the key.
    code = ForbiddenError.code if fields.get("reason") == "role" else fields["code"]
    error = _CLASSES.get(code, VarveError)(fields["message"])
    error.code = code
    if isinstance(error, ConflictError):
        error.reason, error.path = fields["reason"], fields["path"]
        error.expected, error.actual = fields["expected"], fields["actual"]
        error._age_micros = fields.get("minAgeMicros", 0), fields.get("maxAgeMicros", math.inf)
    return error
