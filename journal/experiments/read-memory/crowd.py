#!/usr/bin/env python3
"""Fills a peer's caches under churn, then sends it giant reads. Run from the root of a checkout."""
import collections, http.client, json, random, subprocess, tempfile, threading, time
from concurrent.futures import ThreadPoolExecutor

CLAIMS, NOTES, GIANT_NOTES = 50_000, 20, 400_000


def varve(*words):
    return subprocess.check_output(["bin/varve", *words, "--dir", folder], text=True)


def call(name, **fields):
    if not hasattr(local, "link"):
        local.link = http.client.HTTPConnection(peer["url"].removeprefix("http://"))
    local.link.request("POST", "/v1/" + name, json.dumps({"timeoutMs": 60_000, **fields}).encode(), token)
    reply = json.load(local.link.getresponse())
    return reply["error"]["code"] if "error" in reply else reply


def write(*data):
    while (reply := call("transact", data=data)) == "overloaded":
        time.sleep(0.1)
    assert isinstance(reply, dict), reply


def claim(number, notes, length):
    bodies = [{"note/body": random.randbytes(length // 2).hex()} for _ in range(notes)]
    return {"claim/number": str(number), "claim/notes": bodies}


def pull(number):
    reply = call("pull", entity=["claim/number", str(number)], pattern=["*"])
    return len(reply["result"]["claim/notes"]) if isinstance(reply, dict) else reply


def changes(name, **fields):
    reply = call(name, entity=["claim/number", "giant"], **fields)
    return len(reply["result"]) if isinstance(reply, dict) else reply


def churn():
    while not done:
        write(*(claim(f"new-{random.random()}", NOTES, 160) for _ in range(20)))
        for _ in range(20):
            small["right" if (got := pull(random.randrange(CLAIMS))) == NOTES else got] += 1


def report(label, count, read):
    start = time.time()
    outcomes = collections.Counter(threads.map(lambda _: read(), range(count)))
    peak = [line.split()[1] for line in open(f"/proc/{peer['pid']}/status") if "VmHWM" in line][0]
    print(f"{label}: {dict(outcomes)} in {time.time() - start:.1f} s; peak {int(peak) >> 10} MiB", flush=True)


with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(8) as threads:
    local, done, small = threading.local(), False, collections.Counter()
    varve("up", "--port", "0", "--peers", "1")
    try:
        peer = [n for n in json.loads(varve("status", "--json"))["nodes"] if n["role"] == "peer"][0]
        token = {"Authorization": "Bearer " + open(folder + "/token").read().strip()}
        text = {"db/valueType": "string", "db/cardinality": "one"}
        write({"db/ident": "claim/number", "db/unique": "identity", **text}, {"db/ident": "note/body", **text},
              {"db/ident": "claim/notes", "db/valueType": "ref", "db/cardinality": "many", "db/isComponent": True})
        list(threads.map(lambda i: write(*(claim(n, NOTES, 160) for n in range(i, i + 100))), range(0, CLAIMS, 100)))
        for _ in range(GIANT_NOTES // 20_000):
            write(claim("giant", 20_000, 10))
        report("six pulls of a giant in novelty", 6, lambda: pull("giant"))
        churner = threading.Thread(target=churn)
        churner.start()
        report("filling the caches", 60_000, lambda: pull(random.randrange(CLAIMS)))
        for _ in range(3):
            report("one pull", 1, lambda: pull("giant"))
            report("six pulls", 6, lambda: pull("giant"))
        report("six pages of history", 6, lambda: changes("history", components=True, limit=1000))
        report("six whole diffs", 6, lambda: changes("diff", **{"from": 1}))
        done = True
        churner.join()
        print("small reads meanwhile:", dict(small))
    finally:
        done = True
        varve("down")
