"""Judges what the watchers noted, and the peers' logs of reads."""

import json
from collections import Counter, defaultdict
from collections.abc import Iterable

from check import Checker
from record import Call, is_embedded
from support import Json

STALE_S = 10 + 1
UNWRITTEN_S = 0.1 + 0.9


def judge(checker: Checker, calls: Iterable[Call], logged: Iterable[str]) -> None:
    """Takes a checker that has run, its calls again, and the lines of the logs of reads."""
    found, model, known = checker.found, checker.model, checker.known
    of: dict[str, list[Json]] = defaultdict(list)
    for event in checker.events:
        of[event["event"]].append(event)

    def during(moment: float) -> str:
        return "+".join(found.fault_at(moment).get("names", ["no fault"]))

    def add(kind: str, moment: float, who: str, why: object) -> None:
        found.groups[kind][f"{who}, in {during(moment)}"] += 1
        found.add(kind, f"in {during(moment)}: {why}")

    for e in of["health"]:
        found.counts[f"health {e['status']}"] += 1
        fault, peer = found.fault_at(e["sent"]), e["peer"]
        away = checker.pauses[peer] + checker.absences[peer]
        if e["status"] == 200 and e["said"]["t"] < known.before(e["sent"] - STALE_S):
            add("HEALTH_WRONG", e["sent"], f"{peer} 200", f"{known.before(e['sent'] - STALE_S)} was known; {e}")
        elif e["status"] != 200 and (fault.get("harmless") or not fault):
            if not any(a <= e["at"] and e["sent"] <= b + 3 for a, b in away):
                add("HEALTH_WRONG", e["sent"], f"{peer} 503", e)
    found.counts["most MiB resident in a peer"] = max((e["mib"] for e in of["resident"]), default=0)
    for e in of["resident"]:
        if e["mib"] > 768:
            add("PEER_TOO_LARGE", e["at"], e["peer"], e)
    revoked = {e["name"]: e for e in of["revoke"]}
    found.counts["revocations"] = sum(not e["code"] for e in of["revoke"])
    for e in of["token tried"]:
        found.counts[f"revoked token {e['status']}"] += 1
        if e["status"] == 200:
            told = revoked[e["name"]]
            named = e["peer"] in told["said"]
            late = e["sent"] - told["at"]
            add("REVOKED_ACCEPTED", e["sent"], f"{e['peer']} {'named' if named else 'not named'}",
                f"{late:.1f} s after {told}: {e}")  # fmt: skip
    for e in of["backup"]:
        found.counts["backups" if not e["code"] else "backups cut" if e["cut"] else "backups failed"] += 1
        faults = [f for f in found.faults if f["began"] <= e["ended"] and e["began"] <= f["at"]]
        if e.get("verify") or not e["code"] and e["t"] < known.before(e["began"]):
            add("BACKUP_WRONG", e["began"], "backup", e)
        elif e["code"] > 0 and all(f.get("harmless") and not f.get("writers_only") for f in faults):
            add("BACKUP_FAILED", e["ended"], "backup", e)
        elif e["code"] > 0:
            print("A backup failed in", [f["names"] for f in faults], repr(e["said"][-250:]))
    found.counts["asked of restored clusters"] = sum(e["asked"] for e in of["restore"])
    found.counts["restores"] = len(of["restore"])
    for e in of["export"]:
        found.counts[f"export {e['status']}"] += 1
        body = e["body"]
        if e["status"] == 500:
            add("UNEXPECTED_ERROR", e["sent"], "export", e)
        elif e["status"] == 200 and not body["minT"] <= e["t"] == body.get("asOf", e["t"]):
            if "asOf" not in body or e["t"] != body["asOf"]:
                add("WRONG_BASIS", e["sent"], "export", e)
        if "checked" in e:
            found.counts["exports checked"] += 1
            right = model.history(model.lookup(body["entity"], e["t"]), None, e["t"], 10**9)
            if e["proved"] != right:
                add("EXPORT_WRONG", e["sent"], "export", f"{str(e)[:700]}; the model has {right[:2]}")
    read_logs(checker, calls, logged, of, add)


def read_logs(checker: Checker, calls: Iterable[Call], logged: Iterable[str], of: dict[str, list[Json]], add) -> None:
    """Each answered read has a line with its t, unless it was counted as lost or its peer killed."""

    def key(peer: str, call: str, request: Json, t: object) -> int:
        fields = {k: str(v) if call in ("log", "checkpoint") else v for k, v in request.items()}
        fields.pop("timeoutMs", None)
        return hash((peer, call, json.dumps(fields, sort_keys=True), None if call == "datoms" else t))

    lines: Counter[int] = Counter()
    lost: Counter[str] = Counter()
    for line in logged:
        try:
            row = json.loads(line)
        except ValueError:
            add("READ_NOT_LOGGED", 0, "a broken line", repr(line[:200]))
            continue
        if "lost" in row:
            lost[row["peer"]] += row["lost"]
        elif "error" not in row:
            lines[key(row["peer"], row["call"][4:], row["request"], row.get("t"))] += 1
    ends: dict[str, list[tuple[float, float]]] = defaultdict(list)
    for e in of["kill"] + of["exit"]:
        spans = checker.pauses[e["node"]] + checker.hungers[e["node"]]
        since = min([e["at"], *(a for a, b in spans if a <= e["at"] <= b + UNWRITTEN_S)])
        ends[e["node"]].append((since - UNWRITTEN_S, e["at"] + 10))
    missing = defaultdict(list)
    for call in calls:
        if call.status == 200 and call.call != "transact" and not is_embedded(call.peer):
            which = key(call.peer, call.call, call.body, call.reply["t"])
            checker.found.counts["reads sought in the log of reads"] += 1
            lines[which] -= 1
            if lines[which] < 0 and not any(a <= call.done and call.sent <= b for a, b in ends[call.peer]):
                missing[call.peer].append(call)
    checker.found.counts["reads counted as lost"] = lost.total()
    for peer, unlogged in missing.items():
        if len(unlogged) > lost[peer]:
            why = f"{len(unlogged)} are missing, and {lost[peer]} are counted as lost"
            for call in unlogged[:200]:
                checker.found.add("READ_NOT_LOGGED", why, call)
