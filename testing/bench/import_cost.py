#!/usr/bin/env python3
"""Imports the standard load into a new cluster, and prints each node's processor time for a transaction.

The first transactions are left out, while the JVMs compile.
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

NODES = ["storage-1", "storage-2", "storage-3", "transactor-1", "indexer-1"]
STANDBYS = ["transactor-2", "indexer-2"]


def seconds(stat: Path) -> float:
    fields = stat.read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def name_of(thread: Path) -> str:
    try:
        return (thread / "comm").read_text()
    except OSError:
        return "ended"


def sample(address: str, nodes: dict[str, subprocess.Popen]) -> dict[str, float]:
    with urllib.request.urlopen(f"http://{address}/metrics") as reply:
        figures = dict(re.findall(r"^varve_(\w+?)(?:_total)? (\S+)$", reply.read().decode(), re.MULTILINE))
    threads = Path(f"/proc/{nodes['transactor-1'].pid}/task").iterdir()
    return {
        "t": float(figures.get("transactions", 0)),
        "elapsed": time.monotonic(),
        "serial stage": float(figures.get("transactor_apply_nanoseconds", 0)) / 1e9,
        "its thread": sum(seconds(one / "stat") for one in threads if re.search("-ap|pply", name_of(one))),
    } | {name: seconds(Path(f"/proc/{nodes[name].pid}/stat")) for name in NODES[2:] + STANDBYS}


def measure(given: argparse.Namespace, folder: Path, nodes: dict[str, subprocess.Popen]) -> None:
    varve, bench = (given.product.resolve() / "bin" / name for name in ("varve", "bench"))
    hosts = [*["--storage=127.0.0.1"] * 3, *["--transactors=127.0.0.1", "--indexers=127.0.0.1"] * 2]
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    subprocess.run([varve, "init", "--dir", folder, "--importing", f"--port={given.port}", *hosts], check=True, **quiet)

    def start(name: str) -> None:
        role = name.split("-")[0]
        options = {"VARVE_JAVA_OPTS": f"{os.environ.get('VARVE_JAVA_OPTS', '')} {getattr(given, role, '')}"}
        nodes[name] = subprocess.Popen(
            [varve, role, "--dir", folder, "--name", name], env=os.environ | options, **quiet
        )

    for name in NODES:
        start(name)
    subprocess.run([varve, "create", "--dir", folder], check=True, **quiet)
    listed = json.loads((folder / "cluster.json").read_text())["nodes"]
    address = next(node["http"] for node in listed if node["name"] == "transactor-1")
    time.sleep(1)
    for name in STANDBYS:
        start(name)
    time.sleep(2)
    sizes = [f"--facts={given.facts}", f"--open-claims={given.open_claims}"]
    load = nodes["import"] = subprocess.Popen([bench, "preload", *sizes], cwd=folder, stderr=subprocess.DEVNULL)
    samples = []
    while load.poll() is None:
        samples.append(sample(address, nodes))
        time.sleep(0.25)
    if load.returncode != 0:
        raise SystemExit("the import failed")
    end = sample(address, nodes)
    first, *_, last = (one for one in samples if end["t"] * 0.4 < one["t"] < end["t"])
    costs = {name: (last[name] - first[name]) / (last["t"] - first["t"]) for name in end if name != "t"}
    # They work in bursts, well behind the writer.
    costs |= {name: end[name] / end["t"] for name in end if name.startswith("indexer")}
    print("µs a transaction:", ", ".join(f"{name} {cost * 1e6:.1f}" for name, cost in costs.items()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("product", type=Path, help="a checkout, or what `bin/bench install` made")
    parser.add_argument("--facts", type=int, default=30_000_000)
    parser.add_argument("--open-claims", type=int, default=100_000)
    parser.add_argument("--port", type=int, default=0)
    parser.add_argument("--transactor", default="", help="more JVM options for the writer")
    parser.add_argument("--indexer", default="", help="more JVM options for the indexer")
    given, nodes = parser.parse_args(), {}
    with tempfile.TemporaryDirectory() as folder:
        try:
            measure(given, Path(folder) / "cluster", nodes)
        finally:
            for node in nodes.values():
                node.kill()
                node.wait()


if __name__ == "__main__":
    main()
