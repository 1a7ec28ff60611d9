"""Spoils the start of a record of value types in one way at a time. The judge must report each by name."""

import copy
from collections import Counter

from values.judge import judge
from values.kinds import KINDS, RANGED, key

TRANSACTIONS = 600


def _reply(record, name, fits=bool):
    return next(
        reply
        for call, body, status, reply in record
        if call == name and status == 200 and reply.get("result", True) and fits(body | reply)
    )


def _written(log, fits):
    """A transaction after the first three, and its first fact that fits."""
    return next((tx, fact) for tx in log[3:] for fact in tx["facts"] if fits(fact))


def _drop(fits):
    def spoil(log, record):
        tx, fact = _written(log, fits)
        tx["facts"].remove(fact)

    return spoil


def _repeat(log, record):
    tx, fact = _written(log, lambda f: f["a"] in KINDS)
    tx["facts"].append(fact)


def _second_value(log, record):
    tx, fact = _written(log, lambda f: f["a"] == "one/boolean" and f["added"])
    tx["facts"].append(fact | {"v": not fact["v"]})


def _is_sorted_scan(both):
    a = both["components"][0]
    return both["index"] == "avet" and KINDS[a] in RANGED and len({key(a, f["v"]) for f in both["result"]}) > 1


def _has_values(both):
    return len(both["result"]) > 1


PLANTS = [
    ("LOST_OR_REFUSED", lambda log, record: _reply(record, "transact").update(t=2)),
    ("ALTERED_WRITE", _drop(lambda f: f["a"] in KINDS)),
    ("NEEDLESS_FACT", _repeat),
    ("CONSTRAINT_BROKEN", _second_value),
    ("COMPOSITE_WRONG", _drop(lambda f: f["a"] == "both/pair" and f["added"])),
    ("WRONG_BASIS", lambda log, record: _reply(record, "pull", lambda both: "asOf" in both).update(t=2)),
    ("WRONG_ORDER", lambda log, record: _reply(record, "datoms", _is_sorted_scan)["result"].reverse()),
    ("WRONG_DATOMS", lambda log, record: _reply(record, "datoms")["result"].pop()),
    ("WRONG_QUERY", lambda log, record: _reply(record, "query")["result"].pop()),
    ("WRONG_PULL", lambda log, record: _reply(record, "pull", _has_values)["result"].update({"one/long": 41})),
    ("UNEXPECTED_ERROR", lambda log, record: record.append(("pull", {}, 500, {}))),
]


def missed(log, record, ids):
    """Returns the planted errors that went unreported."""
    start = log[:TRANSACTIONS], [row for row in record if row[3].get("t", 0) <= TRANSACTIONS]

    def reported(spoil):
        found, sample = Counter(), copy.deepcopy(start)
        try:
            spoil(*sample)
        except StopIteration:
            print("The start of the record has no place for a planted error")
        judge(*sample, ids, lambda kind, *_: found.update([kind]))
        return found

    before = reported(lambda log, record: None)
    return [kind for kind, spoil in PLANTS if reported(spoil)[kind] <= before[kind]]
