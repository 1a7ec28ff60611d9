"""The Python client of Varve. Start with `connect`. The manual is docs/guide/python.md."""

from varve._connection import Connection, connect
from varve._database import Database
from varve._errors import (
    ConflictError,
    ForbiddenError,
    InvalidError,
    LostHistoryError,
    TooLargeError,
    UnauthorizedError,
    UnavailableError,
    UnknownOutcomeError,
    VarveError,
)
from varve._reads import Reads
from varve._results import Attribute, Change, Diff, Fact, History, Page, Transaction, TxResult
from varve._values import Bookmark, Entity, Keyword, Moment, Symbol, Uri, YearZero

__all__ = [
    "Attribute",
    "Bookmark",
    "Change",
    "ConflictError",
    "Connection",
    "Database",
    "Diff",
    "Entity",
    "Fact",
    "ForbiddenError",
    "History",
    "InvalidError",
    "Keyword",
    "LostHistoryError",
    "Moment",
    "Page",
    "Reads",
    "Symbol",
    "TooLargeError",
    "Transaction",
    "TxResult",
    "UnauthorizedError",
    "UnavailableError",
    "UnknownOutcomeError",
    "Uri",
    "VarveError",
    "YearZero",
    "connect",
]
