#!/usr/bin/env python3
"""A record of what run.py's load lacks: a dated import, long lists, and deletions of entities with many refs.

python3 turns.py SEED SECONDS FOLDER PORT      # from a checkout's root
"""

import http.client
import json
import os
import random
import signal
import sys
import threading
import time
import urllib.request
from collections import Counter, defaultdict
from datetime import UTC, datetime, timedelta
from pathlib import Path
from urllib.parse import urlsplit

sys.path.insert(0, "testing/promises")
from support import attribute, cli, finish  # noqa: E402

SEED, SECONDS, FOLDER, PORT = int(sys.argv[1]), int(sys.argv[2]), Path(sys.argv[3]), sys.argv[4]
HUBS, LEAVES, TX_BASE = 4, 3000, 2**52
SCHEMA = [
    attribute("hub/key", "long", unique="identity"),
    attribute("hub/tags", "string", cardinality="many"),
    attribute("leaf/key", "long", unique="identity"),
    attribute("leaf/hub", "ref"),
    attribute("leaf/code", "long"),
]


def nodes():
    return json.loads(cli("status", "--dir", FOLDER, "--json", check=False).stdout)["nodes"]


class Clients:
    def __init__(self):
        self.token = (FOLDER / "token").read_text().strip()
        self.peers = [urlsplit(n["url"]).netloc for n in nodes() if n["role"] == "peer"]
        self.record, self.faults, self.sent_back = [], Counter(), Counter()
        self.day = 0

    def call(self, rng, path, body=None):
        link = http.client.HTTPConnection(rng.choice(self.peers), timeout=40)
        try:
            headers = {"Authorization": f"Bearer {self.token}"}
            link.request("POST" if body else "GET", f"/v1/{path}", body and json.dumps(body), headers)
            reply = link.getresponse()
            return reply.status, json.loads(reply.read())
        except (OSError, http.client.HTTPException):
            return 0, {}
        finally:
            link.close()

    def write(self, rng, kind, data):
        """Sends until there is a verdict. The reason repeats the key, so that the log shows it."""
        key = rng.randbytes(8).hex()
        for _ in range(200):
            status, reply = self.call(rng, "transact", {"key": key, "reason": key, "data": data})
            if status not in (0, 503, 504):
                break
            time.sleep(0.1)
        self.record.append({"key": key, "kind": kind, "data": data, "status": status, "reply": reply})

    def dated(self, rng):
        self.day += 1
        at = (datetime(2000, 1, 1, tzinfo=UTC) + timedelta(hours=self.day)).strftime("%Y-%m-%dT%H:%M:%SZ")
        self.write(rng, "dated", [["db/add", "db/tx", "db/txInstant", at], {"leaf/key": -self.day}])
        time.sleep(rng.choice((0, 0.02, 1.5)) if rng.random() < 0.1 else 0)

    def undated(self, rng):
        self.write(rng, "undated", rng.choice(([], [{"leaf/key": LEAVES + rng.randrange(10**9)}])))

    def schema(self, rng):
        self.write(rng, "schema", [attribute(f"extra/a{rng.randrange(200)}", "long")])
        time.sleep(0.2)

    def hub(self, rng):
        hub, roll = rng.randrange(HUBS), rng.random()
        if roll < 0.4:
            self.write(rng, "tag", [{"hub/key": hub, "hub/tags": [rng.randbytes(60).hex() for _ in range(20)]}])
        elif roll < 0.8:
            leaves = rng.sample(range(LEAVES), 25)
            self.write(rng, "link", [["db/add", ["leaf/key", n], "leaf/hub", ["hub/key", hub]] for n in leaves])
        elif roll < 0.95:
            self.write(rng, "code", [["db/add", ["leaf/key", rng.randrange(6)], "leaf/code", rng.randrange(20)]])
        elif roll < 0.97:
            self.write(rng, "clear", [["db/retract", ["hub/key", hub], "hub/tags"]])
        elif roll < 0.98:
            self.write(rng, "delete", [["db/retractEntity", ["hub/key", hub]]])
        else:
            ops = ["db/add", ":leaf/code", "db/unique", "value"], ["db/retract", ":leaf/code", "db/unique"]
            self.write(rng, "unique", [rng.choice(ops)])

    def note_turns(self):
        for node in nodes():
            if node["role"] == "transactor" and node["pid"]:
                request = urllib.request.Request(
                    f"{node['url']}/metrics", headers={"Authorization": f"Bearer {self.token}"}
                )
                try:
                    lines = urllib.request.urlopen(request, timeout=2).read().decode().splitlines()
                except OSError:
                    continue
                counts = (float(line.split()[-1]) for line in lines if line.startswith("varve_transactor_sent_back"))
                self.sent_back[node["pid"]] = int(sum(counts))

    def phase(self, name, jobs, seconds):
        stop, rng = threading.Event(), random.Random(f"{SEED}/{name}")

        def loop(job, own):
            while not stop.wait(0.01):
                job(own)

        threads = [threading.Thread(target=loop, args=(job, random.Random(rng.random()))) for job in jobs]
        for thread in threads:
            thread.start()
        end = time.monotonic() + seconds
        try:
            while time.monotonic() < end:
                time.sleep(rng.uniform(2, 4))
                self.note_turns()
                writers = [n for n in nodes() if n["role"] == "transactor" and n["pid"]]
                victims, how = rng.sample(writers, rng.randint(1, len(writers))), rng.choice(("kill", "kill", "pause"))
                self.faults[f"{name}: {how} {len(victims)}"] += 1
                for node in victims:
                    os.kill(node["pid"], signal.SIGKILL if how == "kill" else signal.SIGSTOP)
                time.sleep(rng.uniform(0.5, 2.5))
                for node in victims:
                    os.kill(node["pid"], signal.SIGCONT) if how == "pause" else cli(
                        "start", "--dir", FOLDER, node["name"]
                    )
        finally:
            stop.set()
        for thread in threads:
            thread.join()
        self.note_turns()


def expected(call, state, holder):
    """The facts of a write of the second phase, or None if it is of another kind."""
    op = call["data"][0] if call["data"] else None
    if call["kind"] == "link":
        hub, facts = holder.get(("hub/key", op[3][1])), set()
        for leaf in (holder["leaf/key", each[1][1]] for each in call["data"]):
            if hub not in (old := state[leaf, "leaf/hub"]):
                facts |= {(leaf, "leaf/hub", hub, True), *((leaf, "leaf/hub", v, False) for v in old)}
        return facts
    if call["kind"] == "tag":
        hub = holder.get(("hub/key", op["hub/key"]), "new")
        return {(hub, "hub/tags", v, True) for v in op["hub/tags"]} | (
            {(hub, "hub/key", op["hub/key"], True)} if hub == "new" else set()
        )
    if call["kind"] == "code":
        leaf = holder["leaf/key", op[1][1]]
        old = state[leaf, "leaf/code"]
        return (
            set() if op[3] in old else {(leaf, "leaf/code", op[3], True), *((leaf, "leaf/code", v, False) for v in old)}
        )
    if call["kind"] in ("clear", "delete"):
        hub = holder.get(("hub/key", op[1][1]))
        facts = {(hub, "hub/tags", v, False) for v in state[hub, "hub/tags"]}
        if call["kind"] == "delete":
            facts.add((hub, "hub/key", op[1][1], False))
            facts |= {(e, a, hub, False) for (e, a), vs in state.items() if a == "leaf/hub" and hub in vs}
        return facts
    return None


def judge(log, record):
    found, by_key = Counter(), {call["key"]: call for call in record}
    saved = {tx["reason"]: tx["t"] for tx in log if tx["reason"] in by_key}
    found["key twice"] = sum(tx["reason"] in by_key for tx in log) - len(saved)
    for call in record:
        found["reply and log differ"] += call["status"] != 0 and call["reply"].get("t") != saved.get(call["key"])
        allowed = {"undated": (400, 409), "dated": (200,), "schema": (200,), "tag": (200,)}.get(
            call["kind"], (200, 409)
        )
        found[f"{call['kind']} got {call['status']}"] += call["status"] not in allowed
    state, holder, is_unique, before = defaultdict(set), {}, False, None
    for tx in log:
        call, at = by_key.get(tx["reason"], {"kind": "", "data": []}), datetime.fromisoformat(tx["instant"])
        facts = [(f["e"], f["a"], f["v"], f["added"]) for f in tx["facts"] if f["e"] < TX_BASE]
        if call["kind"] == "dated":
            found["wrong date"] += at != datetime.fromisoformat(call["data"][0][3])
        if call["kind"] == "schema":
            found["wrong date"] += at != before + timedelta(microseconds=1)
        if (wanted := expected(call, state, holder)) is not None:
            new = {e for e, a, _, added in facts if a == "hub/key" and added}
            got = {("new" if e in new else e, a, v, added) for e, a, v, added in facts}
            found[f"altered {call['kind']}"] += got != wanted or len(facts) != len(wanted)
        for e, a, v, added in facts:
            state[e, a].add(v) if added else state[e, a].discard(v)
            if a in ("hub/key", "leaf/key"):
                holder.update({(a, v): e}) if added else holder.pop((a, v), None)
            if a == "db/unique" and call["kind"] == "unique":
                is_unique = added
        codes = [v for n in range(6) for v in state[holder.get(("leaf/key", n)), "leaf/code"]]
        found["duplicate"] += is_unique and len(codes) != len(set(codes))
        before = at
    return +found


def main():
    rng = random.Random(SEED)
    cli("up", "--dir", FOLDER, "--port", PORT, "--importing", "--index-after", 2000)
    try:
        db = Clients()
        db.write(rng, "first", SCHEMA)
        db.write(rng, "first", [{"leaf/key": n} for n in range(LEAVES)])
        db.dated(rng)
        db.phase("importing", [db.dated, db.undated, db.schema], SECONDS / 3)
        cli("import", "--dir", FOLDER, "--finish")
        db.phase("live", [db.hub] * 6, SECONDS * 2 / 3)
        log, page = [], {"next": 1}
        while "next" in page:
            page = db.call(rng, f"log?from={page['next']}&sync=true&timeoutMs=30000")[1]
            log += page["result"]
        verified = cli("verify", "--dir", FOLDER, check=False).returncode
    finally:
        cli("down", "--dir", FOLDER, check=False)
    (FOLDER / "record.json").write_text(json.dumps([log, db.record]))
    reasons = Counter((c["kind"], c["status"], c["reply"].get("error", {}).get("reason")) for c in db.record)
    print(sorted(reasons.items(), key=str), dict(db.faults), "sent back:", db.sent_back.total(), "verify:", verified)
    found = judge(log, db.record)
    deletions = {call["key"] for call in db.record if call["kind"] == "delete"}
    largest = max((tx for tx in log if tx["reason"] in deletions), key=lambda tx: len(tx["facts"]))
    print("The largest deletion has", len(largest["facts"]), "facts")
    largest["facts"].remove(next(fact for fact in largest["facts"] if fact["a"] == "leaf/hub"))
    caught = judge(log, db.record)["altered delete"] > found["altered delete"]
    figure = f"{dict(found)} in {len(db.record)} writes and {len(log)} transactions; planted ref caught: {caught}"
    finish(not found and not verified and caught, figure)


if __name__ == "__main__":
    main()
