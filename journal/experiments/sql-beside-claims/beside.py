#!/usr/bin/env python3
"""Runs heavy SQL on a peer of its own during every other 30 s of a benchmark's timed run.

beside.py DIR CORES   DIR is the --dir of a `bin/bench run` that has been started. It needs psql.
"""

import json
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

TURN_S = 30
STATEMENTS = {
    "group": "SELECT method, status, count(*), sum(amount) FROM payment GROUP BY 1, 2",
    "join": """SELECT c.line, sum(p.amount) FROM claim c JOIN claim_payments l USING (_id)
               JOIN payment p ON p._id = l.value GROUP BY 1""",
    "history": "SELECT status, count(*) FROM claim FOR SYSTEM_TIME ALL GROUP BY 1",
}
folder, cores = Path(sys.argv[1]), sys.argv[2]
cluster, plan_file = folder / "cluster", folder / "results/plan.json"


def ask_until(end: float, name: str) -> list[str]:
    """Gives each statement's seconds, and its error if it had one. The last is cut off at the end."""
    outcomes = []
    token = (cluster / "token").read_text().strip()
    while (left_ms := int((end - time.time()) * 1000)) > 100:
        start = time.time()
        done = subprocess.run(
            ["psql", "-h", "127.0.0.1", "-p", "25401", "varve", "-v", "VERBOSITY=sqlstate", "-c", STATEMENTS[name]],
            env=os.environ | {"PGPASSWORD": token, "PGOPTIONS": f"-c statement_timeout={left_ms}"},
            capture_output=True,
            text=True,
        )
        outcomes.append(f"{time.time() - start:.1f} {done.stderr.strip()[-5:]}".strip())
    return outcomes[:4]


while not plan_file.exists():
    time.sleep(1)
time.sleep(1)
plan = json.loads(plan_file.read_text())
warmup, timed = (stage["seconds"] for stage in plan["stages"])
command = ["taskset", "-c", cores, "bin/varve", "peer", "--dir", cluster, "--http", "127.0.0.1:25400"]
command += ["--sql-port", "25401", "--credentials", cluster / "credentials/peer.pem"]
with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as peer:
    for second in range(TURN_S, timed, 2 * TURN_S):
        begin = plan["startMicros"] / 1e6 + warmup + second
        time.sleep(max(0, begin - time.time()))
        with ThreadPoolExecutor() as clients:
            each = list(clients.map(ask_until, [begin + TURN_S] * len(STATEMENTS), STATEMENTS))
        print(second, dict(zip(STATEMENTS, each, strict=True)), flush=True)
    peer.terminate()
