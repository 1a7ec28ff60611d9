"""Times the client beside plain HTTP: python benchmark.py D, for a new cluster that is up in D.

Plain HTTP is `http.client` and `json` on one socket, with no types, retries or checks.
"""

import http.client
import json
import subprocess
import sys
import time
from collections import deque
from collections.abc import Callable
from datetime import UTC, date, datetime
from decimal import Decimal
from itertools import count
from pathlib import Path
from uuid import uuid4

import varve

TYPES = {"number": "string", "status": "keyword", "reserve": "bigdec", "day": "date", "at": "instant", "body": "string"}
ROWS = "[:find ?e ?r ?at :where [?e :b/reserve ?r] [?e :b/at ?at]]"

folder = Path(sys.argv[1])
status = subprocess.check_output(
    [Path(__file__).resolve().parents[2] / "bin/varve", "status", "--json", "--dir", folder]
)
url = next(node["url"] for node in json.loads(status)["nodes"] if node["role"] == "peer")
token = (folder / "token").read_text().strip()
client = varve.connect(url, token=token, timeout=120)
socket = http.client.HTTPConnection(url.removeprefix("http://"))
numbers = count()


def post(call: str, **fields: object) -> http.client.HTTPResponse:
    body = json.dumps({**fields, "timeoutMs": 120_000}, default=str)
    socket.request("POST", f"/v1/{call}", body.encode(), {"Authorization": f"Bearer {token}"})
    response = socket.getresponse()
    assert response.status == 200, response.read()
    return response


def claim(notes: int) -> dict[str, object]:
    parts = [
        {"b/body": "Roof inspected " * 4, "b/at": datetime.now(UTC), "b/reserve": Decimal(i) / 4} for i in range(notes)
    ]
    return {"b/number": f"C-{next(numbers)}", "b/status": "status/open", "b/day": date(2024, 3, 1), "b/notes": parts}


def compare(name: str, calls: int, plain: Callable[[], object], typed: Callable[[], object]) -> None:
    figures: dict[str, list[str]] = {"plain": [], "client": []}
    for _ in range(4):
        for way, work in (("plain", plain), ("client", typed)):
            wall, processor = time.perf_counter(), time.process_time()
            for _ in range(calls):
                work()
            processor, wall = time.process_time() - processor, time.perf_counter() - wall
            figures[way].append(f"{1000 * processor / calls:.3f} ({1000 * wall / calls:.2f})")
    for way, runs in figures.items():
        print(f"{name:24} {way:7}", *runs[1:], flush=True)


def compare_pulls(name: str, calls: int, number: str) -> None:
    entity = ("b/number", number)
    compare(
        name, calls, lambda: json.load(post("pull", pattern="[*]", entity=entity)), lambda: client.pull("[*]", entity)
    )


def compare_writes(name: str, calls: int, data: list[object]) -> None:
    compare(
        name, calls, lambda: json.load(post("transact", data=data, key=str(uuid4()))), lambda: client.transact(data)
    )


schema: list[dict[str, object]] = [
    {"db/ident": f"b/{a}", "db/valueType": kind, "db/cardinality": "one"} for a, kind in TYPES.items()
]
schema[0]["db/unique"] = "identity"
client.transact(
    [*schema, {"db/ident": "b/notes", "db/valueType": "ref", "db/cardinality": "many", "db/isComponent": True}]
)
client.transact([claim(2)])
for _ in range(20):
    client.transact([claim(100) for _ in range(50)])

print("Milliseconds of the client's processor time a call, and of waiting in brackets, in three runs")
compare_pulls("pull, 11 facts", 2000, "C-0")
compare_pulls("pull, 403 facts", 500, "C-1")
compare("query, 100,000 rows", 1, lambda: json.load(post("query", query=ROWS)), lambda: client.query(ROWS))
compare(
    "stream, 100,000 rows",
    1,
    lambda: deque(map(json.loads, post("query", query=ROWS, stream=True)), 0),
    lambda: deque(client.stream(ROWS), 0),
)
compare(
    "datoms, 400,000 facts",
    1,
    lambda: deque(map(json.loads, post("datoms", index="eavt")), 0),
    lambda: deque(client.datoms("eavt"), 0),
)
compare_writes("transact, 1 fact", 300, [{"b/reserve": Decimal("1.00")}])
compare_writes("transact, 20,000 facts", 1, [{"b/notes": claim(100)["b/notes"]} for _ in range(50)])
