#!/usr/bin/env python3
"""Asked for twice its best rate, the system answers nine tenths of that rate, and 99% of those within 50 ms.

Peers with 256 threads each read the standard load, unchecked, through two relays. With --limit peers they share
one core, and with --limit relays the relays do. Rising rates find the best one, on peers that have compiled their
code. The control is the overload on those peers. The trial is the same overload on new peers that have made 12,000
reads each, as one has after 75 s of the standard load. Only ratios within the run are judged.
It needs five cores that nothing else uses, and exits with 2 if the control fails.
"""

import argparse
import json
import os
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path
from urllib.request import ProxyHandler, Request, build_opener

from host_support import jar, jdk, scratch
from varve import finish

parser = argparse.ArgumentParser()
parser.add_argument("--limit", choices=("peers", "relays"), default="peers")
parser.add_argument("--peers", type=int, default=4)
parser.add_argument("--classes", default="", help="put before the peers' class path, to try a remedy")
options = parser.parse_args()
FACTS, OPEN = 1_000_000, 2500
NODES = ("storage-1", "storage-2", "storage-3", "transactor-1", "indexer-1", "relay-1", "relay-2")
cores = sorted(os.sched_getaffinity(0))
if len(cores) < 5:
    print("It needs five cores")
    sys.exit(2)
narrow, wide, rest = cores[:1], cores[1:-1], cores[-1:]
peer_cores, relay_cores = (narrow, wide) if options.limit == "peers" else (wide, narrow)


def pin(process: subprocess.Popen, to: list[int]) -> None:
    for _ in range(2):
        subprocess.run(["taskset", "-acp", ",".join(map(str, to)), str(process.pid)], capture_output=True)


def seconds_of(process: subprocess.Popen, prefix: str = "") -> float:
    total = 0
    for task in Path(f"/proc/{process.pid}/task").glob("*") if prefix else [Path(f"/proc/{process.pid}")]:
        try:
            name, fields = (task / "stat").read_text().split("(", 1)[1].rsplit(")", 1)
        except OSError:
            continue
        total += sum(map(int, fields.split()[11:13])) if name.startswith(prefix) else 0
    return total / os.sysconf("SC_CLK_TCK")


with scratch() as folder:
    cluster, started = folder / "cluster", []
    store = ["--dir", folder, "--apart", "--relays", 2, "--facts", FACTS, "--open-claims", OPEN, "--seed", 77]
    quick = os.environ | {"VARVE_JAVA_OPTS": os.environ.get("VARVE_JAVA_OPTS", "") + " -XX:TieredStopAtLevel=1"}
    subprocess.run(["bin/bench", "run", *map(str, store), "--seconds", "0"], env=quick, capture_output=True, check=True)
    path = f"{jar()}:{jar().with_name('bench.jar')}"
    source = Path(__file__).resolve().parent / "java/Flood.java"
    subprocess.run([jdk() / "bin/javac", "-proc:none", "-cp", path, "-d", folder, source], check=True)
    addresses = {node["name"]: node["http"] for node in json.loads((cluster / "cluster.json").read_text())["nodes"]}
    token = {"Authorization": "Bearer " + (cluster / "token").read_text().strip()}

    def metrics(name: str) -> dict[str, float]:
        try:
            text = (
                build_opener(ProxyHandler({}))
                .open(Request(f"http://{addresses[name]}/metrics", headers=token), timeout=5)
                .read()
            )
        except OSError:
            return {}
        return {
            line.split()[0]: float(line.split()[1])
            for line in text.decode().splitlines()
            if line.startswith("varve_relay") and "{" not in line
        }

    def offer(rate: float) -> list[Counter]:
        """Sets the rate, and returns the counts so far of the machine and of each peer, each with its own time."""
        machine = Counter(
            s=time.monotonic(),
            peers=sum(map(seconds_of, peers)),
            relays=sum(seconds_of(nodes[name]) for name in NODES[-2:]),
        )
        for line in Path("/proc/stat").read_text().splitlines():
            if line.startswith(f"cpu{narrow[0]} "):
                machine["idle"] = sum(map(int, line.split()[4:6])) / os.sysconf("SC_CLK_TCK")
        for peer in peers:
            print(rate / len(peers), file=peer.stdin, flush=True)
        machine["compiling"] = sum(seconds_of(peer, ("C1", "C2")) for peer in peers)
        for name in NODES[-2:]:
            machine.update(metrics(name))
        lines = [next(line for line in peer.stdout if line.startswith("COUNTS")) for peer in peers]
        return [machine] + [
            Counter({k: float(v) for k, v in (pair.rsplit("=", 1) for pair in line.split()[1:])}) for line in lines
        ]

    def stage(title: str, rate: float, seconds: float, settle: float = 0) -> Counter:
        if settle:
            offer(rate)
            time.sleep(settle)
        first = offer(rate)
        time.sleep(seconds)
        each: Counter = Counter()
        for before, after in zip(first, offer(rate)):
            each.update({name: (after[name] - before[name]) / (after["s"] - before["s"]) for name in after})
        n = max(1, each["answered"])
        if title:
            print(
                f"{title:9} offered {each['offered']:6.0f} answered {n:6.0f} (in 50 ms {each['prompt'] / n:4.0%}) refused {each['refused']:5.0f}"
                f" dropped {each['dropped']:5.0f} failed {each['failed']:3.0f} | idle {each['idle']:3.0%} | us an answer: peers {1e6 * each['peers'] / n:4.0f}"
                f" (calls {each['answeredNs'] / 1e3 / n:3.0f}, refusing {each['unansweredNs'] / 1e3 / n:3.0f}, compiling {1e6 * each['compiling'] / n:3.0f})"
                f" relays {1e6 * each['relays'] / n:4.0f} | calls {each['varve_peer_relay_calls_total'] / n:.2f} | a second: hedges {each['varve_peer_relay_hedges_total']:.0f}"
                f" expired {each['varve_relay_expired_total']:.0f} relays' refusals {each['varve_relay_refusals_total']:.0f}"
                f" storage {each['varve_segment_client_requests_total']:.0f} writes {each['writes']:.0f}",
                flush=True,
            )
        return each

    def best_from(rate: float) -> float:
        """Raises the rate until less than nineteen twentieths of it is answered, twice."""
        best, misses = 0.0, 0
        for _ in range(14):
            each = stage("step", rate, 2)
            best, misses = max(best, each["answered"]), misses + (each["answered"] < 0.95 * rate)
            if misses == 2:
                break
            rate *= 1.2
        return best

    try:
        given = os.environ | {
            "VARVE_JAVA_OPTS": os.environ.get("VARVE_JAVA_OPTS", "") + " -XX:ActiveProcessorCount=2 -Xmx1g"
        }
        nodes = {}
        for name in NODES:
            line = ["bin/varve", name.split("-")[0], "--dir", cluster, "--name", name]
            nodes[name] = subprocess.Popen(line, env=given, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            started.append(nodes[name])
        for _ in range(120):
            if all(metrics(name).get("varve_relay_warm") for name in NODES[-2:]):
                break
            time.sleep(0.5)
        java = [
            jdk() / "bin/java",
            "@conf/all.options",
            "@conf/peer.options",
            "-XX:ActiveProcessorCount=2",
            "-XX:+UseG1GC",
        ]
        java += ["-cp", ":".join(filter(None, (options.classes, path, str(folder)))), "dev.varve.bench.Flood", cluster]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL, "text": True}

        def start_peers(*steps: tuple[int, int]) -> None:
            """They take their first reads on all of the cores, so that their compilers keep up."""
            for node in nodes.values():
                pin(node, cores)
            peers[:] = [subprocess.Popen([*java, str(i), str(FACTS), str(OPEN)], **pipes) for i in range(options.peers)]
            started.extend(peers)
            for each_peer, seconds in steps:
                stage("", each_peer * len(peers), seconds)
            stage("", 160 * len(peers), 2)
            for name, node in nodes.items():
                pin(node, relay_cores if name.startswith("relay") else rest)
            for peer in peers:
                pin(peer, peer_cores)

        peers: list[subprocess.Popen] = []
        start_peers((300, 4), (1000, 6), (2000, 15))
        best = best_from(3500)
        stage("", best / 3, 2)
        control = stage("compiled", 2 * best, 10, settle=3)
        for peer in peers:
            peer.kill()
        start_peers((400, 4), (1000, 10))
        trial = stage("young", 2 * best, 15, settle=3)
    finally:
        for process in started:
            process.kill()
            process.wait()

shares = [each["answered"] / best for each in (control, trial)]
figure = f"At twice the best rate of {best:.0f} a second, compiled peers answered {shares[0]:.0%} of it and young ones {shares[1]:.0%}"
if shares[0] < 0.8:
    print("The control failed.", figure)
    sys.exit(2)
prompt = trial["prompt"] / trial["answered"]
finish(shares[1] >= 0.9 and prompt >= 0.99, f"{figure}, {prompt:.0%} of which came within 50 ms")
