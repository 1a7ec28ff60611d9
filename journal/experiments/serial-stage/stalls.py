#!/usr/bin/env python3
"""Times an import of functions that read much, or other writes while an attribute becomes unique.

Run it from the root of the checkout to be timed: stalls.py functions|unique
"""

import itertools
import json
import os
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "testing/checks"))
from host_support import jar, jdk, scratch
from http_support import write
from varve import attribute, cli, cluster

SOURCE = """
public final class Total implements dev.varve.tx.TxFunction {
  public String name() { return "claim/addUp"; }

  public java.util.List<?> apply(dev.varve.db.Db db, java.util.List<?> given) {
    long total = 0;
    for (var payment : db.facts(db.resolve(given.getFirst()), db.attribute("claim/payments").id())) {
      total += (Long) db.facts((Long) payment.v(), db.attribute("payment/amount").id()).getFirst().v();
    }
    return java.util.List.of(java.util.Map.of("report/total", total));
  }
}
"""
CALLS, CLAIMS, PAYMENTS, NOTES = 1000, 50, 200, 300_000
serial = itertools.count()


def functions(running, peer, folder: Path) -> str:
    payments = [{"payment/amount": amount} for amount in range(PAYMENTS)]
    peer.ok("transact", data=[{"claim/number": number, "claim/payments": payments} for number in range(CLAIMS)])
    calls = ({"key": f"k{i}", "data": [["claim/addUp", ["claim/number", i % CLAIMS]]]} for i in range(CALLS))
    (folder / "calls.jsonl").write_text("\n".join(map(json.dumps, calls)))
    began = time.monotonic()
    cli("import", "--dir", running.folder, folder / "calls.jsonl")
    took = time.monotonic() - began
    found = running.peers()[0].ok("query", query="[:find ?v (count ?e) :where [?e :report/total ?v]]", sync=True)
    assert found["result"] == [[sum(range(PAYMENTS)), CALLS]], found
    return f"{CALLS} calls took {took:.1f} s."


def notes(count: int) -> list[dict[str, str]]:
    return [{"note/body": f"note {next(serial):0100}"} for _ in range(count)]


def unique(peer) -> str:
    for _ in range(NOTES // 10_000):
        assert write(peer, notes(10_000)).status == 200
    over, waits = threading.Event(), []

    def client() -> None:
        while not over.wait(0.02):
            began = time.monotonic()
            assert write(peer, notes(1)).status == 200
            waits.append(time.monotonic() - began)

    clients = [threading.Thread(target=client) for _ in range(16)]
    for one in clients:
        one.start()
    time.sleep(6)
    waits.clear()
    status = write(peer, [["db/add", ":note/body", "db/unique", "value"]]).status
    time.sleep(6)
    over.set()
    for one in clients:
        one.join()
    return f"db/unique gave {status}. The slowest of {len(waits)} other writes took {max(waits):.2f} s."


with scratch() as folder:
    (folder / "Total.java").write_text(SOURCE)
    subprocess.run([jdk() / "bin/javac", "-proc:none", "-cp", jar(), folder / "Total.java"], check=True)
    (folder / "META-INF/services").mkdir(parents=True)
    (folder / "META-INF/services/dev.varve.tx.TxFunction").write_text("Total")
    subprocess.run([jdk() / "bin/jar", "cf", "total.jar", "Total.class", "META-INF"], cwd=folder, check=True)
    os.environ["VARVE_CLASSPATH"] = str(folder / "total.jar")
    with cluster("--storage", 1, "--transactors", 1, "--peers", 1) as running:
        peer = running.peers()[0]
        schema = [
            attribute("claim/number", "long", unique="identity"),
            attribute("claim/payments", "ref", cardinality="many", isComponent=True),
            attribute("payment/amount", "long"),
            attribute("report/total", "long"),
            attribute("note/body", "string"),
        ]
        peer.ok("transact", data=schema)
        print(functions(running, peer, folder) if sys.argv[1] == "functions" else unique(peer))
