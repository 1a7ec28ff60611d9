"""Holds the record of value types against the final log."""

import json
from collections import defaultdict

from values.kinds import KINDS, PAIR, RANGED, key


class Model:
    def __init__(self, log, wrong):
        self.by_a, self.by_e, self.t_of = defaultdict(list), defaultdict(list), {}
        self.names = {f["e"]: f["v"] for tx in log[:2] for f in tx["facts"] if f["a"] == "db/ident"}
        self.rules, self.log, self.wrong = defaultdict(dict), log, wrong
        for tx in log:
            for f in tx["facts"]:
                self.by_a[f["a"]].append(f)
                self.by_e[f["e"]].append(f)
                if f["a"] == "db/txKey":
                    self.t_of[f["v"]] = tx["t"]

    def view(self, facts, t, body):
        facts = [f for f in facts if f["t"] <= t]
        if not body.get("history"):
            last = {(f["e"], f["a"], key(f["a"], f["v"])): f for f in facts}
            facts = [f for f in last.values() if f["added"]]
        return [f for f in facts if f["t"] > body.get("since", 0)]

    def check_writes(self, record, ids):
        """Replays each saved request on the state before it."""
        sent = {body["key"]: (body, status, reply) for call, body, status, reply in record if call == "transact"}
        for name, (body, status, reply) in sent.items():
            t = self.t_of.get(name)
            if status == 200 and t != reply["t"] or t and status not in (200, 0, 504):
                self.wrong("LOST_OR_REFUSED", body, reply, t)
        state, many, unique = defaultdict(dict), set(), set()
        for tx in self.log:
            own = [f for f in tx["facts"] if f["e"] < 2**52]
            name = next(f["v"] for f in tx["facts"] if f["a"] == "db/txKey")
            data, meant = sent[name][0]["data"], set()
            if isinstance(data[0], list) and isinstance(data[0][1], list):
                for op, (_, number), a, *given in data:
                    e, held = ids[number], state[ids[number], a]
                    v = [ids[v[1]] if KINDS[a] == "ref" else v for v in given]
                    if op == "db/retract":
                        meant |= {(e, a, repr(old), False) for k, old in held.items() if not v or k == key(a, v[0])}
                    elif key(a, v[0]) not in held:
                        meant |= {
                            (e, a, repr(v[0]), True),
                            *((e, a, repr(old), False) for old in held.values() if a not in many),
                        }
                got = {(f["e"], f["a"], repr(f["v"]), f["added"]) for f in own if f["a"] != "both/pair"}
                if {m for m in meant if KINDS[m[1]] != "float"} != {m for m in got if KINDS[m[1]] != "float"} or len(
                    got
                ) != len(meant):
                    self.wrong("ALTERED_WRITE", tx["t"], meant ^ got)
            for f in sorted(own, key=lambda f: f["added"]):
                held, k = state[f["e"], f["a"]], key(f["a"], f["v"])
                if (k in held) == f["added"]:
                    self.wrong("NEEDLESS_FACT", f)
                held.update({k: f["v"]}) if f["added"] else held.pop(k, None)
                group = {"db/cardinality": many if f["v"] == 65 else set(), "db/unique": unique}.get(f["a"], set())
                (group.add if f["added"] else group.discard)(self.names.get(f["e"]))
            for a in {self.names.get(f["e"], f["a"]) for f in own} & KINDS.keys():
                values = [k for e in ids for k in state[e, a]]
                if (
                    a in unique
                    and len(values) != len(set(values))
                    or a not in many
                    and any(len(state[e, a]) > 1 for e in ids)
                ):
                    self.wrong("CONSTRAINT_BROKEN", a, tx["t"])
            for e in {f["e"] for f in own if f["a"] in PAIR}:
                pair = tuple(next(iter(state[e, a]), None) for a in PAIR)
                if list(state[e, "both/pair"]) != [pair] * (pair != (None, None)):
                    self.wrong("COMPOSITE_WRONG", e, tx["t"])

    def check_read(self, call, body, reply):
        t, got = reply["t"], reply["result"]
        if t != body.get("asOf", t):
            return self.wrong("WRONG_BASIS", body, t)
        if call == "datoms":
            parts = dict(zip(body["index"], body["components"]))
            a = parts.get("a")
            facts = (
                self.by_e[parts["e"]]
                if "e" in parts
                else self.by_a[a]
                if a
                else self.by_a["one/ref"] + self.by_a["many/ref"]
            )
            facts = [
                f
                for f in facts
                if a in (None, f["a"]) and ("v" not in parts or key(f["a"], f["v"]) == key(a, parts["v"]))
            ]
            if "start" in body:
                facts = [f for f in facts if key(a, body["start"]) <= key(a, f["v"]) < key(a, body["end"])]
            if (
                body["index"] == "avet"
                and KINDS[a] in RANGED
                and got != sorted(got, key=lambda f: (key(a, f["v"]), f["e"]))
            ):
                self.wrong("WRONG_ORDER", body, t)
            right, got = {json.dumps(f) for f in self.view(facts, t, body)}, [json.dumps(f) for f in got]
        elif call == "query" or isinstance(body["entity"], list):
            a, v = (body["query"].split(" :")[-1].split()[0], body["args"][0]) if call == "query" else body["entity"]
            right = {f["e"] for f in self.view([f for f in self.by_a[a] if key(a, f["v"]) == key(a, v)], t, {})}
            got = got if call == "query" else [got["db/id"]] if got else []
        else:
            right = {(f["a"], json.dumps(f["v"])) for f in self.view(self.by_e[body["entity"]], t, {})}
            rows = []
            for a, v in (got or {}).items():
                nested = isinstance(v, list) and a != "both/pair" and (KINDS[a] != "tuple" or isinstance(v[0], list))
                rows += [
                    (a, json.dumps(x["db/id"] if isinstance(x, dict) else x))
                    for x in (v if nested else [v])
                    if a != "db/id"
                ]
            got = rows
        if set(got) != right or len(got) != len(right):
            self.wrong(
                f"WRONG_{call.upper()}",
                body,
                t,
                "extra",
                list(set(got) - right)[:2],
                "missing",
                list(right - set(got))[:2],
            )


def judge(log, record, ids, wrong):
    """Calls wrong with the kind and the details of each violation."""
    model = Model(log, wrong)
    model.check_writes(record, ids)
    for call, body, status, reply in record:
        message = reply.get("error", {}).get("message", "")
        if status == 200 and call != "transact":
            model.check_read(call, body, reply)
        elif status == 500 or status == 400 and "unique" not in message:
            wrong("UNEXPECTED_ERROR", body, reply)
