#!/usr/bin/env python3
"""A second record: every value type and every index, under schema changes, kills and pauses.

    testing/promises/run_values.py SEED SECONDS      # from a checkout's root. It exits with 0 only if all held

Clients record their calls on a local cluster. The record is then held against the final log.
"""

import contextlib
import http.client
import json
import os
import random
import re
import signal
import sys
import tempfile
import threading
import time
import uuid
from collections import Counter
from pathlib import Path
from urllib.parse import urlsplit

from support import attribute, cli, finish
from values import spoils
from values.judge import judge
from values.kinds import KINDS, PAIR, RANGED, SCHEMA, key, pools

SEED, SECONDS = int(sys.argv[1]), int(sys.argv[2])
ENTITIES, ROLES = 150, ("read", "write")
rng = random.Random(SEED)
POOLS = pools(rng)


class Cluster:
    def __init__(self, folder):
        self.folder, self.record, self.stop, self.newest = folder, [], threading.Event(), 0
        cli("up", "--dir", folder, "--port", 0, "--index-after", 300)
        self.token = (folder / "token").read_text().strip()
        self.peers = [urlsplit(n["url"]).netloc for n in self.nodes() if n["role"] == "peer"]
        self.faults = Counter()

    def nodes(self):
        return json.loads(cli("status", "--dir", self.folder, "--json", check=False).stdout)["nodes"]

    def call(self, rng, call, body, token=None):
        link = http.client.HTTPConnection(rng.choice(self.peers), timeout=20)
        try:
            headers = {"Authorization": f"Bearer {token or self.token}"}
            link.request("POST" if body else "GET", f"/v1/{call}", body and json.dumps(body), headers)
            reply = link.getresponse()
            lines = [json.loads(line) for line in reply.read().split(b"\n") if line]
            status, head = reply.status, lines[0]
            if call == "datoms" and status == 200:
                head["result"] = [line["row"] for line in lines if "row" in line]
                status = 200 if "end" in lines[-1] else 0
        except (OSError, http.client.HTTPException):
            status, head = 0, {}
        finally:
            link.close()
        self.newest = max(self.newest, head.get("t", 0))
        if body:
            self.record.append((call, body, status, head))
        return status, head

    def write(self, rng):
        while not self.stop.wait(0.01):
            e, data = ["e/id", rng.randrange(ENTITIES)], []
            for a in rng.sample(list(KINDS), rng.choice((1, 2, 6))):
                v = ["e/id", rng.randrange(ENTITIES)] if KINDS[a] == "ref" else rng.choice(POOLS[KINDS[a]])
                roll = rng.random() * (0.75 if a.startswith("sole") else 1)
                data.append(
                    ["db/retract", e, a]
                    if roll < 0.3
                    else ["db/retract", e, a, v]
                    if roll < 0.42
                    else ["db/add", e, a, v]
                )
            if self.call(rng, "transact", {"key": str(uuid.uuid4()), "data": data})[0] not in (200, 409):
                time.sleep(0.1)

    def alter(self, rng):
        while not self.stop.wait(0.3):
            a = rng.choice(list(KINDS))
            data = [rng.choice([
                ["db/add", f":{a}", "db/index", True], ["db/add", f":{a}", "db/index", False],
                *[["db/add", f":{a}", "db/unique", "value"], ["db/retract", f":{a}", "db/unique"]] * a.startswith("sole"),
                *[["db/add", f":{a}", "db/cardinality", f":db.cardinality/{c}"] for c in ("one", "many") if a.startswith("many")],
            ])]  # fmt: skip
            self.call(rng, "transact", {"key": str(uuid.uuid4()), "data": data})

    def read(self, rng):
        while not self.stop.wait(0.01):
            a = rng.choice(list(KINDS))
            kind, e = KINDS[a], self.ids[rng.randrange(ENTITIES)]
            v = e if kind == "ref" else rng.choice(POOLS[kind])
            at = rng.choice(({}, {"asOf": max(3, self.newest - rng.randrange(rng.choice((30, 1000, self.newest))))}))
            view = rng.choice(({}, {}, {"history": True}, {"since": max(1, self.newest - rng.randrange(3000))}))
            scans = [
                ("avet", [a, v]),
                ("avet", [a]),
                ("aevt", [a, e]),
                ("eavt", [e]),
                ("eavt", [e, a]),
                ("vaet", [e]),
                ("aevt", [a]),
            ]
            roll = rng.random()
            if roll < 0.45:
                index, parts = rng.choices(scans, (8, 1, 2, 1, 2, 2, 1))[0]
                self.call(rng, "datoms", {"index": index, "components": parts} | at | view)
            elif roll < 0.6 and kind in RANGED:
                low, high = sorted(rng.sample(POOLS[kind], 2), key=lambda v: key(a, v))
                self.call(rng, "datoms", {"index": "avet", "components": [a], "start": low, "end": high} | at | view)
            elif roll < 0.8:
                self.call(rng, "query", {"query": f"[:find [?e ...] :in $ ?v :where [?e :{a} ?v]]", "args": [v]} | at)
            elif roll < 0.9 or not a.startswith("sole"):
                self.call(rng, "pull", {"entity": e, "pattern": ["*"]} | at)
            else:
                self.call(rng, "pull", {"entity": [a, v], "pattern": ["db/id"]} | at)

    def hurt(self):
        node = rng.choice([n for n in self.nodes() if n["pid"]])
        how = rng.choice(("kill", "kill", "pause"))
        self.faults[f"{how} {node['role']}"] += 1
        os.kill(node["pid"], signal.SIGKILL if how == "kill" else signal.SIGSTOP)
        time.sleep(rng.uniform(0.5, 4))
        os.kill(node["pid"], signal.SIGCONT) if how == "pause" else cli("start", "--dir", self.folder, node["name"])
        time.sleep(rng.uniform(2, 5))


def main():
    found = Counter()

    def wrong(kind, *why):
        found[kind] += 1
        if found[kind] <= 5:
            print(kind, re.sub(r"(.)\1{19,}", lambda m: f"{m[1]}*{len(m[0])}", str(why))[:900])

    with tempfile.TemporaryDirectory(prefix="varve-values-") as folder, contextlib.ExitStack() as after:
        after.callback(cli, "down", "--dir", folder, check=False)
        db = Cluster(Path(folder))
        first = [
            SCHEMA,
            [attribute("both/pair", "tuple", tupleAttrs=PAIR)],
            [{"db/id": str(n), "e/id": n} for n in range(ENTITIES)],
        ]
        for number, data in enumerate(first):
            status, reply = db.call(rng, "transact", {"key": f"first-{number}", "data": data})
            assert status == 200, reply
        db.ids = [reply["tempids"][str(n)] for n in range(ENTITIES)]
        jobs = [db.write, db.write, db.alter, db.read, db.read]
        threads = [threading.Thread(target=job, args=(random.Random(f"{SEED}/{i}"),)) for i, job in enumerate(jobs)]
        after.callback(db.stop.set)
        for thread in threads:
            thread.start()
        end = time.monotonic() + SECONDS
        while time.monotonic() < end:
            db.hurt()
        db.stop.set()
        for thread in threads:
            thread.join()
        tokens = {role: cli("token", "add", role, "--role", role, "--dir", folder).stdout.strip() for role in ROLES}
        time.sleep(3)
        change = {"key": "no", "data": [["db/add", ":one/long", "db/cardinality", ":db.cardinality/many"]]}
        for token, status in (("none", 401), (tokens["read"], 401), (tokens["write"], 403)):
            got, reply = db.call(rng, "transact", change, token)
            if got != status or (reply["error"].get("reason") == "role") != (token == tokens["read"]):
                wrong("WRONG_RIGHTS", status)
        log, page = [], {"next": 1}
        while "next" in page:
            status, page = db.call(rng, f"log?from={page['next']}&sync=true&timeoutMs=30000", None)
            log += page["result"]
        if (verified := cli("verify", "--dir", folder, check=False)).returncode:
            wrong("VERIFY_FAILED", verified.stdout[-600:])
    judge(log, db.record, db.ids, wrong)
    missed = spoils.missed(log, db.record, db.ids)
    seen = Counter(f"{call} {status}" for call, _, status, _ in db.record)
    print(dict(seen), dict(db.faults))
    finish(
        not found and not missed,
        f"{found.total()} violations {dict(found)} in {len(db.record)} calls, {len(log)} transactions and {db.faults.total()} faults; "
        f"{len(spoils.PLANTS) - len(missed)} of {len(spoils.PLANTS)} planted errors caught {missed or ''}",
    )


if __name__ == "__main__":
    main()
