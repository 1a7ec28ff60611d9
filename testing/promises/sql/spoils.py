"""The errors that are planted in the start of each record of SQL and constraints."""

from dataclasses import replace

from plant import Sample, Spoil
from record import Call
from sql.questions import STATEMENTS


def _cell(name: str) -> Spoil:
    return lambda s: s.answer("sql", lambda c: c.body["name"] == name)[0].__setitem__(1, "-1")


def _older(field: str, kind: type) -> Spoil:
    return lambda s: s.call("sql", lambda c: isinstance(c.body.get(field), kind)).reply.update(t=0)


def _is_balance(call: Call) -> bool:
    return any(isinstance(op, list) and op[::2] == ["db/add", "account/balance"] for op in call.body["data"])


def _breach(s: Sample) -> Call:
    return s.call("transact", lambda c: c.caller and c.reply["error"]["reason"] == "check", 409)


# The start of a record seldom has a "book".
PLANTS: list[tuple[str, Spoil]] = [
    *(("WRONG_ANSWER", _cell(name)) for name in STATEMENTS if name != "book"),
    ("WRONG_BASIS", _older("asOf", int)),
    ("WRONG_BASIS", _older("minT", int)),
    ("WRONG_DATE", _older("asOf", str)),
    ("READ_NOT_LOGGED", lambda s: s.calls.append(replace(s.call("sql")))),
    ("SAVED_DESPITE_CONFLICT", lambda s: s.write(_is_balance).body["data"][0].__setitem__(3, -1)),
    ("FALSE_CONFLICT", lambda s: _breach(s).reply["error"].update(actual=7)),
    ("WRONG_CONFLICT_DETAIL", lambda s: _breach(s).reply["error"].update(expected="db.attr/oneOf")),
]
