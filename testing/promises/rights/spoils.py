"""Errors that are planted in each run's record, and that the judge must report.

Most give a real call to another caller. The calls are chosen by what they hold, and not by the model of rights.
"""

from collections.abc import Callable, Iterator
from dataclasses import replace
from typing import Any

from record import ADMIN, Call
from rights.claims import QUERIES
from rights.judge import Judge
from rights.policies import NARROW, OPEN, SEES_ALL, USUAL
from support import Json

Spoil = Callable[[Judge], Iterator[Call]]
"""Gives wrong calls, of which the first is used."""


def _as(caller: str, call: Call) -> Call:
    return replace(call, tags=call.tags | {"who": caller})


def _reads(judge: Judge, name: str, caller: str, rules: list[Json]) -> Iterator[Call]:
    """A caller's answered reads that can have met only these rules."""
    for call in judge.answered:
        if (call.call, call.caller) == (name, caller):
            if all(judge.model.regime(at).rules == rules for at in judge.moments_of_rights(call)):
                yield call


def _steady(judge: Judge, call: Call, e: int, a: str) -> Any:
    """An entity's value throughout a read, or None if it changed."""
    values = {judge.model.one(e, a, at) for at in judge.moments_of_rights(call)}
    return values.pop() if len(values) == 1 else None


def _claim_shown(caller: str, to: str, rules: list[Json], branch: str, having: str) -> Spoil:
    def spoil(judge: Judge) -> Iterator[Call]:
        for call in _reads(judge, "pull", caller, rules):
            claim = call.reply["result"] or {}
            if having in claim and _steady(judge, call, claim["db/id"], "claim/branch") == branch:
                yield _as(to, call)

    return spoil


def _shown_to_a_nurse(name: str) -> Spoil:
    return lambda judge: (_as("nia", c) for c in _reads(judge, name, ADMIN, USUAL) if "claim/due" in str(c.reply))


def _withheld_text_shown(judge: Judge) -> Iterator[Call]:
    for call in _reads(judge, "query", SEES_ALL, USUAL):
        regimes = [judge.model.regime(at) for at in judge.moments_of_rights(call)]
        for e, _, t in call.reply["result"] if call.body["query"] == QUERIES["notes"] else ():
            if all((e, "note/body", t) in regime.withheld for regime in regimes):
                yield _as(ADMIN, call)


def _old_policy_used(judge: Judge) -> Iterator[Call]:
    for old in _reads(judge, "pull", "nia", OPEN):
        for new in _reads(judge, "pull", "nia", NARROW) if "claim/due" in (old.reply["result"] or ()) else ():
            if new.sent > old.done and new.reply["t"] <= old.reply["t"]:
                yield replace(new, body=old.body, reply=old.reply)


def _policy_not_told(judge: Judge) -> Iterator[Call]:
    for call in _reads(judge, "pull", "ann", USUAL):
        if call.reply["result"]:
            yield replace(call, reply=call.reply | {"policy": False})


def _row_dropped(name: str) -> Spoil:
    def spoil(judge: Judge) -> Iterator[Call]:
        for call in judge.answered:
            if call.caller == SEES_ALL and call.body.get("query") == QUERIES[name] and call.reply["result"]:
                yield replace(call, reply=call.reply | {"result": call.reply["result"][1:]})

    return spoil


def _writes(judge: Judge, status: int) -> Iterator[Call]:
    """The writes that were sent once, over HTTP."""
    return (call for call, *more in judge.attempts.values() if not more and call.caller and call.status == status)


def _saved_for(caller: str, branch: str, fits: Callable[[Any], bool]) -> Spoil:
    """An admin's change to a claim of that branch, or to its note, as another caller's."""

    def spoil(judge: Judge) -> Iterator[Call]:
        world = judge.model
        for call in _writes(judge, 200):
            t, data = call.reply["t"] - 1, call.body["data"]
            if call.caller == ADMIN and world.regime(t).rules == USUAL and len(data) == 1 and fits(data[0]):
                e = world.lookup(data[0]["db/id"] if isinstance(data[0], dict) else data[0][1], t) or 0
                is_apart = e in world.parent and world.one(e, "claim/branch", t)
                if not is_apart and world.one(world.parent.get(e, e), "claim/branch", t) == branch:
                    yield _as(caller, call)

    return spoil


def _adds(key: str, *fact: str) -> Callable[[Any], bool]:
    return lambda op: isinstance(op, list) and (op[0], *op[2 : 2 + len(fact)]) == ("db/add", *fact) and op[1][0] == key


def _adds_medical_note(op: Any) -> bool:
    return isinstance(op, dict) and op.keys() == {"db/id", "claim/medical"}


def _admin_forbidden(judge: Judge) -> Iterator[Call]:
    return (_as(ADMIN, c) for c in _writes(judge, 403) if _adds("claim/number", "claim/branch")(c.body["data"][0]))


def _forbidden_but_saved(judge: Judge) -> Iterator[Call]:
    return (replace(call, status=403, reply={"error": {"code": "forbidden"}}) for call in _writes(judge, 200))


def _refused_before_by_nobody(judge: Judge) -> Iterator[Call]:
    error = {"code": "conflict", "reason": "refused-before", "actual": 1}
    return (replace(call, status=409, reply={"error": error}) for call in _writes(judge, 403))


SAVED = "SAVED_DESPITE_CONFLICT"
SPOILS: dict[str, tuple[str, Spoil]] = {
    "another branch's claim shown": ("WRONG_ANSWER", _claim_shown("sam", "ann", USUAL, "south", "claim/number")),
    "a medical note shown": ("WRONG_ANSWER", _claim_shown("max", "ann", USUAL, "north", "claim/medical")),
    "a claim outside `where` shown": ("WRONG_ANSWER", _claim_shown("pia", "abe", NARROW, "north", "claim/number")),
    "a second group's rights lost": ("WRONG_ANSWER", _claim_shown("nia", "max", USUAL, "north", "claim/number")),
    **{f"a {name} not filtered": ("WRONG_HISTORY", _shown_to_a_nurse(name)) for name in ("history", "diff", "log")},
    "a withheld text shown": ("WRONG_ANSWER", _withheld_text_shown),
    "an old policy used": ("WRONG_ANSWER", _old_policy_used),
    "a policy not told": ("POLICY_NOT_TOLD", _policy_not_told),
    **{f"a row of {name} dropped": ("WRONG_ANSWER", _row_dropped(name)) for name in QUERIES},
    "an auditor's write saved": (SAVED, _saved_for("abe", "north", _adds("claim/number", "claim/loss"))),
    "a write to a hidden claim saved": (SAVED, _saved_for("ann", "south", _adds("claim/number", "claim/loss"))),
    "an excepted write saved": (SAVED, _saved_for("ann", "north", _adds_medical_note)),
    "a claim moved away": (SAVED, _saved_for("ann", "north", _adds("claim/number", "claim/branch", "south"))),
    "a part set apart": (SAVED, _saved_for("sam", "south", _adds("note/key", "claim/branch"))),
    "an admin's write forbidden": ("FALSE_CONFLICT", _admin_forbidden),
    "an earlier refusal made up": ("FALSE_CONFLICT", _refused_before_by_nobody),
    "a forbidden write saved": ("REFUSED_BUT_SAVED", _forbidden_but_saved),
}


def missed(judge: Judge) -> list[str]:
    """Takes a judge that has run, and returns the errors that it does not report, or that had no place."""

    def is_caught(name: str, kind: str, spoil: Spoil) -> bool:
        if (wrong := next(spoil(judge), None)) is None:
            print(f"The record has no call in which to plant {name}")
        return wrong is not None and kind in judge.violations_in(wrong)

    return [name for name, (kind, spoil) in SPOILS.items() if not is_caught(name, kind, spoil)]
