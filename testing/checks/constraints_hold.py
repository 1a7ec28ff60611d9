#!/usr/bin/env python3
"""A cluster gives the verdicts of constraints_model.py, which was written from the manual alone.

Random transactions declare, drop and break constraints: from one writer, who first tries each with `with`; from six at
once, while the transactor is paused and killed; from a clerk and an admin under a policy; in a dry run and an import;
and after a restore. A saved one must be allowed at its place in the log, and a refused one somewhere during its call.
"""

import argparse
import json
import os
import re
import signal
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from decimal import Decimal
from pathlib import Path
from threading import Event, Lock
from typing import Any

import constraints_model as model
from constraints_model import FORBIDDEN, SAVED, Change, Draws, State
from http_support import Findings, Reply, post, read_status, run, seconds_until, write
from rights_support import saved
from varve import Cluster, Peer, cli, cluster, frozen, new_identity

ANY_REFUSAL = "refused-before"


def plain(ops: list[tuple[Any, ...]]) -> list[Any]:
    return list(json.loads(json.dumps(ops, default=str)))


def verdict(reply: Reply) -> str:
    if reply.status == 200:
        return SAVED
    error = reply.body["error"] if reply.code else {}
    return str(error["expected"] if error.get("reason") == "check" else error.get("reason") or reply.code or reply)


@dataclass
class Call:
    ops: list[tuple[Any, ...]]
    clerk: bool
    reply: Reply
    first_t: int
    last_t: int

    def allowed(self, state: State) -> set[str]:
        change = Change.of(state, self.ops)
        return model.clerk_verdicts(change, self.ops) if self.clerk else model.admin_verdicts(change)

    def shows_hidden(self, state: State) -> bool:
        """Whether a refusal to a clerk has a secret or a stored id that is in neither the request nor a fact they see."""
        known = str([self.ops, state.declared(model.MIN, model.MAX), [*filter(state.clerk_sees, state.facts)]])
        words = re.findall(r"hush-\d|\d{7,}", json.dumps(self.reply.body))
        return any(word in str(state.facts) and word not in known for word in words)


class Record:
    """The calls that wrote one namespace, and the model's state after each transaction."""

    def __init__(self, peer: Peer, space: str) -> None:
        self.space, self.db, self.lock, self.calls = space, None, Lock(), list[Call]()
        self.t = saved(peer, model.schema(space))["t"]
        self.states, self.waiting, self.asserted_at = {self.t: State()}, dict[int, Call](), dict[model.Fact, int]()

    def send(self, peer: Peer, ops: list[tuple[Any, ...]], clerk: bool = False) -> Call:
        first_t = self.t
        reply = write(peer, plain(ops), db=self.db)
        now = reply
        while now.status != 200:
            now = post(peer, "pull", entity=":db/ident", pattern=["db/id"], sync=True, db=self.db)
            assert now.status in (200, 503, 504), now
        return self.add(Call(ops, clerk, reply, first_t, now.body["t"]))

    def add(self, call: Call) -> Call:
        with self.lock:
            self.calls.append(call)
            if call.reply.status == 200:
                self.waiting[call.last_t] = call
            while following := self.waiting.pop(self.t + 1, None):
                ids = following.reply.body.get("tempids", {})
                ops = [tuple(ids.get(item, item) for item in op) for op in following.ops]
                after = self.states[self.t + 1] = Change.of(self.states[self.t], ops).after()
                self.asserted_at |= dict.fromkeys(after.facts - self.states[self.t].facts, self.t + 1)
                self.t += 1
        return call

    def state(self) -> State:
        return self.states[self.t]

    def fault(self, call: Call) -> str | None:
        got = verdict(call.reply)
        places = [call.last_t - 1] if got == SAVED else range(call.first_t, call.last_t + 1)
        allowed = set().union(*(call.allowed(self.states[t]) for t in places))
        if call.clerk and got != SAVED and call.shows_hidden(self.states[call.first_t]):
            return f"{call.reply.body} shows what is hidden, for {call.ops}"
        if got in allowed or (got == ANY_REFUSAL and allowed != {SAVED}):
            return None
        return f"{call.reply.body} is not among {allowed}, for {call.ops} at {call.last_t}"

    def judge(self, findings: Findings, peer: Peer, what: str) -> None:
        faults = [fault for call in self.calls if (fault := self.fault(call))]
        for fault in faults[:8]:
            print("      ", fault)
        counts = Counter(verdict(call.reply) for call in self.calls)
        findings.expect(not faults, f"{what}: every verdict is the model's {dict(counts)}", len(faults))
        findings.control(counts[SAVED] >= 20 and len(counts) >= 4, f"{what}: the verdicts vary")
        stored = set()
        for name, (kind, _, _) in model.ATTRIBUTES.items():
            a = f"{self.space}/{name}"
            rows = post(peer, "query", query=f"[:find ?e ?v :where [?e :{a} ?v]]", minT=self.t, db=self.db).result
            stored |= {(e, a, Decimal(v) if kind == "bigdec" else v) for e, v in rows}
        expected = {fact for fact in self.state().facts - self.state().withheld if isinstance(fact[0], int)}
        findings.expect(stored == expected, f"{what}: the facts are the model's", stored ^ expected)
        broken = [(t, model.breaches(state)) for t, state in self.states.items() if model.breaches(state)]
        findings.expect(not broken, f"{what}: no state breaks a constraint", broken[:1])


def one_by_one(findings: Findings, record: Record, draws: Draws, count: int, admin: Peer, clerk: Peer | None) -> None:
    differences = []
    for _ in range(count):
        state, sender = record.state(), clerk if clerk and draws.random.random() < 0.6 else admin
        ops = draws.transaction(state, admin=sender is admin)
        shown = sorted((f for f in state.facts - state.withheld if model.short(f[1]) in draws.names), key=str)
        if clerk and sender is admin and shown and len(state.withheld) < 3 and draws.random.random() < 0.1:
            e, a, v = draws.random.choice(shown)
            ops = [("db/withhold", e, a, record.asserted_at[e, a, v], v)]
        tried = post(
            sender, "pull", entity=":db/ident", pattern=["db/id"], minT=record.t, db=record.db, **{"with": plain(ops)}
        )
        call = record.send(sender, ops, sender is clerk)
        # An admin may not try a change to what is withheld, nor a constraint on it.
        change = Change.of(state, ops)
        touches = change.withheld or change.involves_withheld()
        excused = sender is admin and touches and verdict(tried) == FORBIDDEN
        if verdict(tried) != verdict(call.reply) and not excused:
            differences.append(f"{tried.body} and then {call.reply.body} for {ops}")
        elif sender is clerk and tried.status != 200 and replace(call, reply=tried).shows_hidden(state):
            differences.append(f"{tried.body} shows what is hidden, for {ops}")
    print(*differences[:8], sep="\n", end="\n" if differences else "")
    findings.expect(not differences, "`with` foretells each verdict", len(differences))


def together_under_faults(nodes: Cluster, record: Record, seed: int) -> None:
    def keep_writing(number: int) -> None:
        draws = Draws((seed, number), record.space)
        while not done.is_set():
            record.send(peers[number % len(peers)], draws.transaction(record.state()))

    def let_some_pass() -> None:
        goal = len(record.calls) + 300
        assert seconds_until(lambda: len(record.calls) > goal, 60) is not None, "writes stopped"

    def writer() -> dict[str, Any]:
        return next(node for node in nodes.nodes("transactor") if node.get("active"))

    done, peers = Event(), nodes.peers()
    with ThreadPoolExecutor(6) as pool:
        writers = [pool.submit(keep_writing, number) for number in range(6)]
        try:
            with frozen(writer()["pid"]):
                let_some_pass()
            time.sleep(1)
            os.kill((victim := writer())["pid"], signal.SIGKILL)
            let_some_pass()
            cli("start", "--dir", nodes.folder, victim["name"])
        finally:
            done.set()
        for each in writers:
            each.result()


def dry_run_and_import(findings: Findings, nodes: Cluster, record: Record, seed: int, folder: Path) -> None:
    draws, state, lines, faulty = Draws(seed, record.space, creates=False), record.state(), [], []
    while len(lines) < 120:
        ops = draws.transaction(state)
        if any("new" in op or op[0] == "db/retractEntity" for op in ops) and len(state.entities()) < 4:
            continue
        change = Change.of(state, ops)
        if not change.after().entities():  # Then nothing more could be drawn.
            continue
        lines.append(ops)
        if model.admin_verdicts(change) == {SAVED}:
            state = change.after()
        else:
            faulty.append(len(lines))
    file = folder / "input.jsonl"
    file.write_text("".join(json.dumps(plain(ops)) + "\n" for ops in lines))
    dry = cli("import", "--dir", nodes.folder, "--key", "dry", "--dry-run", file, check=False)
    named = sorted({int(line) for line in re.findall(r"input\.jsonl\D{1,8}(\d+)", dry.stdout + dry.stderr)})
    findings.expect(named == faulty, f"a dry run names the {len(faulty)} faulty lines", (set(named) ^ set(faulty), dry))

    # The sound lines, and then a breach that follows a declaration with no wait between them.
    sound = [ops for number, ops in enumerate(lines, 1) if number not in faulty]
    a, e = f"{record.space}/rate", state.entities()[0]
    sound.append([("db/retract", f":{a}", model.ONE_OF), ("db/add", f":{a}", model.MAX, 1e300)])
    file.write_text("".join(json.dumps(plain(ops)) + "\n" for ops in [*sound, [("db/add", e, a, 2e300)], []]))
    done = cli("import", "--dir", nodes.folder, "--key", "real", file, check=False)
    for ops in sound:
        record.add(Call(ops, False, Reply(200, {}), record.t, record.t + 1))
    t = post(nodes.peers()[0], "pull", entity=":db/ident", pattern=["db/id"], sync=True).body["t"]
    findings.expect(done.returncode == 1 and t == record.t, "an import stops at its first breach", (t, record.t, done))


def clerk_of(nodes: Cluster, name: str, db: str | None = None) -> Peer:
    groups = "--group", "clerks", "--group", "north"
    token = cli("token", "add", name, "--role", "write", *groups, "--dir", nodes.folder).stdout.strip()
    clerk = Peer(nodes.nodes("peer")[0]["url"], token)
    seconds_until(lambda: read_status(clerk) != 401, 30)
    return clerk


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--count", type=int, default=400, help="transactions in each part that has one writer")
    options, findings = parser.parse_args(), Findings()
    seed, count = options.seed, options.count
    with tempfile.TemporaryDirectory(prefix="varve-check-") as name:
        folder = Path(name)
        with cluster("--index-after", 300, "--storage", 1) as nodes:
            admin = nodes.peers()[0]
            saved(admin, [["db/enableConstraints"]])
            record = Record(admin, "item")
            one_by_one(findings, record, Draws(seed, "item"), count, admin, None)
            record.judge(findings, admin, "one writer")
            record.calls.clear()
            dry_run_and_import(findings, nodes, record, seed, folder)
            together_under_faults(nodes, record, seed)
            record.judge(findings, admin, "an import, then six writers and two failovers")

            cli("rights", "enable", "--dir", nodes.folder)
            rule = {"group": "clerks", "write": ["file/*"], "except": ["file/secret"], "whereGroup": ["file/region"]}
            record = Record(admin, "file")
            record.add(Call([], False, (reply := write(admin, [["db/setPolicy", [rule]]])), record.t, reply.body["t"]))
            draws = Draws(seed, "file", policy=True)
            one_by_one(findings, record, draws, 2 * count, admin, clerk_of(nodes, "ann"))
            record.judge(findings, admin, "under a policy")
            record.calls.clear()
            cli("backup", "--dir", nodes.folder, "--to", folder / "backup")

        restore = cli("restore", "--from", folder / "backup", "--dir", folder / "new", "--port", 0, "--storage", 1)
        with cluster(folder=folder / "new") as nodes:
            record.db, admin = new_identity(restore), nodes.peers()[0]
            one_by_one(findings, record, draws, count // 2, admin, clerk_of(nodes, "bob"))
            record.judge(findings, admin, "after a restore")
    findings.finish()


if __name__ == "__main__":
    run(main)
