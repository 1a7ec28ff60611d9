"""Spoils the start of a real record in one way at a time. The checker must report each by name."""

import json
import pickle
import zlib
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, replace
from datetime import UTC, datetime
from typing import Any

import beside
from check import Checker
from model import Model
from record import SILENCE, Call, is_embedded
from support import Json
from workload import QUERIES


@dataclass
class Sample:
    log: list[Json]
    calls: list[Call]
    events: list[Json]
    given: dict[str, list[str]]
    logged: list[str]

    def call(self, name: str, fits: Callable[[Call], Any] = bool, status: int = 200) -> Call:
        found = [c for c in self.calls if c.call == name and c.status == status and fits(c)]
        return found[len(found) * 3 // 4]

    def answer(self, name: str, fits: Callable[[Call], Any] = bool) -> Any:
        return self.call(name, lambda c: c.reply["result"] and fits(c)).reply["result"]

    def write(self, fits: Callable[[Call], Any] = bool) -> Call:
        """An acknowledged write that was sent only once."""
        seen = Counter(c.body["key"] for c in self.calls if c.call == "transact")
        return self.call("transact", lambda c: seen[c.body["key"]] == 1 and fits(c))

    def tx(self, call: Call) -> Json:
        return self.log[int(call.reply["t"]) - 1]

    def key_fact(self, call: Call) -> Json:
        return next(fact for fact in self.tx(call)["facts"] if fact["a"] == "db/txKey")


Spoil = Callable[[Sample], Any]


def _older(call: Call, t: int) -> None:
    call.reply["t"] = t


def _refuse(call: Call) -> None:
    call.status, call.reply = 503, {"error": {"code": "unavailable"}}


def _send_late(s: Sample) -> None:
    call, end = s.write(), max(call.done for call in s.calls)
    call.sent = call.tags["wrote"] = end + 1
    call.done = end + 1.01


def _is_held(call: Call) -> bool:
    plain = _is_plain(call) and "sync" not in call.body
    basis = call.body.get("asOf", call.body.get("to", call.body.get("minT", 0)))
    return plain and isinstance(basis, int) and basis <= call.tags.get("known", -1)


def _fail_in(demand: str, name: str, fits: Callable[[Call], Any] = _is_held) -> Spoil:
    def spoil(s: Sample) -> None:
        call = s.call(name, fits)
        _refuse(call)
        fault = {"event": "fault", "names": [], "began": call.sent, "at": call.done}
        s.events.append(fault | {demand: True})

    return spoil


def _is_settled(call: Call) -> bool:
    return _is_plain(call) and _is_date(call) and call.reply["t"] < call.tags.get("known", 0)


def _delay(name: str, embedded: bool, seconds: float, fits: Callable[[Call], Any] = bool) -> Spoil:
    def spoil(s: Sample) -> None:
        call = s.call(name, lambda c: is_embedded(c.peer) == embedded and _is_plain(c) and fits(c))
        call.tags.pop("stalled", None)
        call.done = call.tags["wrote"] + seconds + call.reply.get("basisMs", 0) / 1000

    return spoil


def _is_plain(call: Call) -> bool:
    return not {"timeout_ms", "late", "hang_up_s"} & call.tags.keys()


def _drop_at_stop(s: Sample) -> None:
    call = s.call("pull", _is_plain)
    call.status, call.done = SILENCE, call.tags["wrote"] + 2
    for event, at in ("SIGTERM", call.done - 0.5), ("stopped", call.done):
        s.events.append({"event": event, "node": call.peer, "at": at, "code": 0})


def _held_up_then_saved(s: Sample) -> None:
    """Another attempt began later, and conflicted. It is not marked as a retry."""
    _conflict_on_a_retry_then_save(s)
    conflict = s.calls[-1]
    conflict.tags = {}
    for call in s.calls[:-1]:
        if call.body == conflict.body:
            call.sent, call.tags["late"] = conflict.sent - 0.001, "net"


def _subscribe(change: Callable[[list[str]], Any]) -> Spoil:
    def spoil(s: Sample) -> None:
        texts = [json.dumps(tx, separators=(",", ":")).encode() for tx in s.log]
        s.given["app"] = [f"{t} {zlib.crc32(text)}" for t, text in enumerate(texts, start=1)]
        change(s.given["app"])

    return spoil


def _import(code: int, keys: dict[int, str]) -> Spoil:
    def spoil(s: Sample) -> None:
        for t, key in keys.items():
            next(fact for fact in s.log[t - 1]["facts"] if fact["a"] == "db/txKey")["v"] = key
        runs = [{"began": 0, "ended": 1, "code": code}]
        s.events.append({"event": "import", "name": "X", "count": 2, "began": 0, "runs": runs})

    return spoil


def _stream(change: Callable[[list[Json]], Any]) -> Spoil:
    """Adds a right stream of the first claim's due date, and then spoils it."""

    def spoil(s: Sample) -> None:
        row = next(fact for fact in s.log[3]["facts"] if fact["a"] == "claim/due")
        lines = [{"row": dict(row)}, {"end": True, "rows": 1}]
        change(lines)
        body = {"index": "aevt", "components": ["claim/due"], "limit": 9, "asOf": 4}
        s.calls.append(replace(s.call("pull"), call="datoms", body=body, reply={"t": 4, "lines": lines}))

    return spoil


def _set_clocks_back(s: Sample) -> None:
    wall = datetime.fromisoformat(s.write().reply["instant"]).timestamp() - 3.5
    s.events.append({"event": "load", "at": s.write().done, "wall": wall})


def _answer_otherwise(s: Sample) -> None:
    call = s.call("pull")
    s.calls.append(replace(call, reply=call.reply | {"result": {"db/id": 1}}))


def _conflict_on_a_retry_then_save(s: Sample, fits: Callable[[Call], Any] = bool) -> None:
    # A register starts at 0, so only a swap that expects another value could have conflicted then.
    call = s.write(
        lambda c: fits(c) and _is_swap(c) and c.body["data"][0][2] == "register/value" and c.body["data"][0][3]
    )
    error = {"code": "conflict", "reason": "cas", "actual": 0}
    early = s.call("transact", lambda c: c.reply["t"] == 4)
    s.calls.append(replace(call, sent=early.sent, status=409, tags={"retry": True}, reply={"error": error}))


def _is_swap(call: Call) -> bool:
    return any(isinstance(op, list) and op[0] == "db/cas" for op in call.body["data"][:1])


def _asks(name: str) -> Callable[[Call], bool]:
    return lambda call: bool(call.body["query"] == QUERIES[name])


def _is_date(call: Call) -> bool:
    return isinstance(call.body.get("asOf"), str)


def _note(event: str, **fields: Any) -> Spoil:
    """Adds what a watcher might have noted a minute after the sample's last call."""

    def spoil(s: Sample) -> None:
        moment = max(call.done for call in s.calls) + 60
        s.events.append({"event": event} | dict.fromkeys(("at", "sent", "began", "ended"), moment) | fields)

    return spoil


def _accept_revoked(s: Sample) -> None:
    _note("revoke", name="visitor", code=0, said="Revoked")(s)
    _note("token tried", name="visitor", peer="peer-1", status=200)(s)


def _export(change: Callable[[Json], Any]) -> Spoil:
    """Adds a right export of a claim, and then spoils it."""

    def spoil(s: Sample) -> None:
        call = s.call("pull", lambda c: "claim/number" in (c.reply["result"] or ()))
        model, t, entity = Model(s.log), call.reply["t"], call.body["entity"]
        proved = model.history(model.lookup(entity, t), None, t, 10**9)
        _note("export", status=200, t=t, body={"entity": entity, "minT": t}, checked=0, proved=proved)(s)
        change(s.events[-1])

    return spoil


def _lines_of(calls: list[Call]) -> list[str]:
    """A right log of these calls' reads, by a clock that is the record's own."""
    return [
        json.dumps(
            {"at": datetime.fromtimestamp(c.done, UTC).isoformat(), "peer": c.peer}
            | {"call": f"/v1/{c.call}", "request": c.body, "t": c.reply["t"]}
        )
        for c in calls
        if c.status == 200 and c.call != "transact" and not is_embedded(c.peer)
    ]


def _unlogged_after_excused(s: Sample) -> None:
    """A read just before a kill has its line, and the same read a minute later has none."""
    call = s.call("pull", lambda c: not is_embedded(c.peer))
    s.events.append({"event": "kill", "node": call.peer, "at": call.done, "wall": call.done})
    s.calls.append(replace(call, sent=call.sent + 60, done=call.done + 60))


def _slow_basis(s: Sample) -> None:
    """A Java read is late in reaching its basis, though it is in time as a whole."""
    call = s.call("pull", lambda c: is_embedded(c.peer) and _is_plain(c) and _is_date(c))
    call.tags.pop("stalled", None)
    call.reply["basisMs"] = 5100
    call.done = call.tags["wrote"] + 5.1


def _saved_with_the_same_attempt(s: Sample) -> None:
    """A call over HTTP begins after its key's conflict, and is saved with no higher attempt."""
    _conflict_on_a_retry_then_save(s, lambda c: not is_embedded(c.peer))
    s.calls[-1].tags = {}


def _conflict_once_saved(s: Sample) -> None:
    """A true conflict is told again after its key was known to be saved."""
    _conflict_on_a_retry_then_save(s, lambda c: not is_embedded(c.peer))
    late = max(call.done for call in s.calls) + 1
    s.calls.append(replace(s.calls[-1], sent=late, done=late + 0.01))


def _stale_conflict(**tags: int) -> Spoil:
    """A conflict is told again long after its cause, though not to the same attempt over HTTP."""

    def spoil(s: Sample) -> None:
        call = s.call("transact", lambda c: _is_swap(c) and c.body["data"][0][2] == "register/value", 409)
        peer = "peer-1" if tags else "app-1"
        early = s.call("transact", lambda c: c.reply["t"] == 4)
        error = {"code": "conflict", "reason": "cas", "actual": 0}
        body = {"key": "stale", "data": [[*call.body["data"][0][:3], -1, -2]]}
        first = replace(call, peer="peer-1", body=body, sent=early.sent, done=early.done, tags={})
        late = max(c.done for c in s.calls) + 1
        first.reply = {"error": error}
        s.calls += [first, replace(first, peer=peer, sent=late, done=late + 0.01, tags=dict(tags))]

    return spoil


def _stale_conflict_after(status: int, code: str, attempt: int) -> Spoil:
    """The earlier call over HTTP was surely not judged, or is in doubt but was another attempt."""

    def spoil(s: Sample) -> None:
        _stale_conflict(attempt=attempt)(s)
        s.calls[-2] = replace(s.calls[-2], status=status, reply={"error": {"code": code}})

    return spoil


def _stale_conflict_that_is_no_repeat(s: Sample) -> None:
    """The earlier call with that attempt met another value. So this one is no repeat."""
    _stale_conflict(attempt=0)(s)
    first = s.calls[-2]
    swaps = (c for c in s.calls if c.call == "transact" and c.status == 200 and _is_swap(c))
    change = [c for c in swaps if c.body["data"][0][:4] == [*first.body["data"][0][:3], 0]][0]
    error = first.reply["error"] | {"actual": change.body["data"][0][4]}
    s.calls[-2] = replace(first, done=change.done, reply={"error": error})


def _fail_at_last(s: Sample) -> None:
    call = s.call("pull")
    _refuse(call)
    call.tags["last"] = True


PLANTS: list[tuple[str, Spoil]] = [
    ("GAP", lambda s: s.log[-1].update(t=len(s.log) + 1)),
    ("LOST_WRITE", lambda s: s.key_fact(s.write()).update(v="someone else's")),
    ("LOST_WRITE", lambda s: _older(s.write(), 4)),
    ("UNSENT_WRITE", lambda s: s.calls.remove(s.write())),
    ("ALTERED_WRITE", lambda s: s.tx(s.write(_is_swap))["facts"].pop(0)),
    ("ALTERED_WRITE", lambda s: s.tx(s.write()).update(user="impostor")),
    ("KEY_TWICE", lambda s: s.key_fact(s.write()).update(v="founding-1")),
    (
        "REPLY_DIFFERS",
        lambda s: s.write(lambda c: c.reply["tempids"]).reply["tempids"].update(claim=7),
    ),
    ("INSTANT_NOT_RISING", lambda s: s.log[-1].update(instant=s.log[-2]["instant"])),
    (
        "WRONG_ANSWER",
        lambda s: s.answer("pull", lambda c: "claim/number" in c.reply["result"]).pop("claim/due"),
    ),
    ("WRONG_ANSWER", lambda s: s.answer("query", _asks("worklist")).pop()),
    ("WRONG_ANSWER", lambda s: s.answer("query", _asks("party"))[0].__setitem__(1, "status/x")),
    ("WRONG_HISTORY", lambda s: s.answer("history").pop()),
    ("WRONG_HISTORY", lambda s: s.answer("diff").pop()),
    ("WRONG_HISTORY", lambda s: s.answer("log")[0]["facts"].pop()),
    ("CHANGED_ANSWER", _answer_otherwise),
    ("UNCOMMITTED_READ", lambda s: _older(s.call("pull"), len(s.log) + 1)),
    (
        "WRONG_BASIS",
        lambda s: _older(c := s.call("pull", lambda c: "minT" in c.body), c.body["minT"] - 1),
    ),
    ("WRONG_DATE", lambda s: _older(c := s.call("pull", _is_date), c.reply["t"] - 1)),
    ("STALE_SYNC", lambda s: _older(s.call("pull", lambda c: "sync" in c.body), 4)),
    ("OWN_WRITE_MISSING", lambda s: _older(s.call("pull", lambda c: len(c.body) == 2), 4)),
    ("BASIS_WENT_BACK", lambda s: _older(s.call("pull", lambda c: len(c.body) == 2), 4)),
    ("READ_FAILED_IN_FAILOVER", _fail_in("writers_only", "pull")),
    ("READ_FAILED_IN_FAILOVER", _fail_in("writers_only", "log")),
    ("READ_FAILED_IN_FAILOVER", _fail_in("writers_only", "pull", _is_settled)),
    ("READ_FAILED_IN_FAULT", _fail_in("harmless", "query")),
    ("READ_FAILED_BETWEEN_FAULTS", lambda s: _refuse(s.call("pull", _is_held))),
    ("OVERDUE", _delay("pull", embedded=False, seconds=5.1)),
    ("OVERDUE", _delay("transact", embedded=False, seconds=5.1)),
    ("OVERDUE", _delay("query", embedded=True, seconds=5.1)),
    ("OVERDUE", _delay("pull", embedded=True, seconds=7.1)),
    ("BAD_STOP", _drop_at_stop),
    ("BAD_STOP", lambda s: s.events.append({"event": "stopped", "node": "relay-1", "code": 1})),
    ("WRITES_STOPPED", lambda s: s.events.append({"event": "writes due", "began": 0, "at": 1})),
    ("INSTANT_AHEAD", _set_clocks_back),
    ("STREAM_NOT_WHOLE", _stream(lambda lines: lines.pop())),
    ("WRONG_ANSWER", _stream(lambda lines: lines[0]["row"].update(t=3))),
    ("SUBSCRIPTION_WRONG", _subscribe(lambda lines: lines.pop(30))),
    ("SUBSCRIPTION_WRONG", _subscribe(lambda lines: lines.insert(30, lines[30]))),
    ("IMPORT_WRONG", _import(0, {})),
    ("IMPORT_WRONG", _import(1, {5: "X/2"})),
    ("IMPORT_GAVE_UP", _import(1, {})),
    ("CONFLICT_NOT_FINAL", _held_up_then_saved),
    ("OUT_OF_ORDER", _send_late),
    ("SAVED_DESPITE_CONFLICT", lambda s: s.write(_is_swap).body["data"][0].__setitem__(3, -1)),
    (
        "FALSE_CONFLICT",
        lambda s: s.call("transact", _is_swap, 409).reply["error"].update(actual=-1),
    ),
    ("REFUSED_BUT_SAVED", lambda s: _refuse(s.write())),
    ("CONFLICT_NOT_FINAL", _conflict_on_a_retry_then_save),
    ("UNEXPECTED_ERROR", lambda s: s.call("pull").reply.update(error={"code": "corrupt"})),
    ("NODE_EXITED", lambda s: s.events.append({"event": "exit", "node": "relay-1", "at": 0})),
    ("OVERDUE", _slow_basis),
    ("OVERDUE", _delay("pull", embedded=True, seconds=7.1, fits=_is_date)),
    ("OVERDUE", _delay("query", embedded=True, seconds=5.1, fits=_is_date)),
    ("CONFLICT_NOT_FINAL", _saved_with_the_same_attempt),
    ("FALSE_CONFLICT", _conflict_once_saved),
    ("FALSE_CONFLICT", _stale_conflict()),
    ("FALSE_CONFLICT", _stale_conflict(attempt=1)),
    ("FALSE_CONFLICT", _stale_conflict_after(503, "unavailable", attempt=0)),
    ("FALSE_CONFLICT", _stale_conflict_after(504, "unknown-outcome", attempt=1)),
    ("FALSE_CONFLICT", _stale_conflict_that_is_no_repeat),
    ("NO_RECOVERY", _fail_at_last),
    ("HEALTH_WRONG", _note("health", peer="peer-1", status=200, said={"t": 4})),
    ("HEALTH_WRONG", _note("health", peer="peer-1", status=503, said={})),
    ("PEER_TOO_LARGE", _note("resident", peer="peer-1", mib=769)),
    ("REVOKED_ACCEPTED", _accept_revoked),
    ("BACKUP_WRONG", _note("backup", code=0, cut=False, t=4)),
    ("BACKUP_WRONG", _note("backup", code=-9, cut=True, verify=1)),
    ("BACKUP_FAILED", _note("backup", code=1, cut=False)),
    ("EXPORT_WRONG", _export(lambda export: export["proved"].pop())),
    ("WRONG_BASIS", _export(lambda export: export["body"].update(minT=export["t"] + 1))),
    ("UNEXPECTED_ERROR", _export(lambda export: export.update(status=500))),
    ("READ_NOT_LOGGED", lambda s: s.logged.pop()),
    ("READ_NOT_LOGGED", lambda s: s.logged.append(s.logged[0][:20])),
    ("READ_NOT_LOGGED", _unlogged_after_excused),
]


def missed(log: list[Json], calls: list[Call]) -> list[str]:
    """Takes the first calls of a record, and returns the planted errors that went unreported."""
    last = max(call.reply["t"] for call in calls if call.status == 200)
    sound = pickle.dumps(Sample(log[:last], calls, [], {}, _lines_of(calls)))

    def violations(sample: Sample) -> dict[str, list[str]]:
        checker = Checker(sample.log, sample.events, sample.given)
        checker.run(sample.calls)
        beside.judge(checker, sample.calls, sample.logged)
        return checker.found.violations

    def reported(spoil: Spoil, kind: str) -> int:
        sample = pickle.loads(sound)
        try:
            spoil(sample)
        except IndexError:
            print(f"The start of the record has no call in which to plant {kind}")
            return 0
        return len(violations(sample)[kind])

    before = violations(pickle.loads(sound))
    return [kind for kind, spoil in PLANTS if reported(spoil, kind) <= len(before[kind])]
