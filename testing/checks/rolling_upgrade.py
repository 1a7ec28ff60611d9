#!/usr/bin/env python3
"""A cluster of the last release is upgraded as the changelog says, under load, and loses and changes nothing.

Every node is a process. Clients read and write over HTTP and through applications with a peer inside.
"""

import argparse
import contextlib
import json
import re
import subprocess
import tempfile
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from http_support import Findings, components, get, health, post, run, seconds_until, write
from upgrade_load import CLAIMS, QUERY, AppClient, HttpClient, Load, audit, change
from varve import Peer, attribute

LAST_RELEASE = "dd91c872a"
COUNTS = {"storage": 3, "transactors": 2, "indexers": 2, "relays": 2, "peers": 2}
# Both releases write runs, and relays hold too little to answer without them.
OPTIONS = {"indexer": ["--index-after", "2000"], "relay": ["--cache", "1m"]}
SCHEMA = [
    attribute("claim/number", "string", unique="identity"),
    attribute("claim/reserve", "long"),
    components("claim/notes"),
    attribute("note/body", "string", fulltext=True),
]
REFUSED = {"key": "refused", "data": [["db/add", ["claim/number", "later"], "claim/reserve", 1]]}
STAGE_S = 6


class Deployment:
    def __init__(self, folder: Path, old: Path, port: int) -> None:
        self.folder = folder
        self.homes = {"old": old, "new": Path.cwd()}
        self.releases: dict[str, str] = {}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.apps = {"app-1": AppClient(), "app-2": AppClient()}
        hosts = [f"--{role}={','.join(['127.0.0.1'] * count)}" for role, count in COUNTS.items()]
        self.command("old", "init", "--port", port, *hosts)
        self.nodes = {node["name"]: node for node in json.loads((folder / "db/cluster.json").read_text())["nodes"]}
        token = (folder / "db/token").read_text().strip()
        self.peers = {name: HttpClient(Peer(self.url(name), token)) for name in ("peer-1", "peer-2")}

    def command(self, release: str, *words: object) -> str:
        line = [self.homes[release] / "bin/varve", *map(str, words)]
        line += [] if "--backup" in words else ["--dir", "db"]
        done = subprocess.run(line, cwd=self.folder, capture_output=True, text=True, timeout=600)
        assert done.returncode == 0, f"varve {words}: {done.stdout}{done.stderr}"
        return done.stdout

    def url(self, name: str) -> str:
        return f"http://{self.nodes[name]['http']}"

    def metric(self, name: str, metric: str) -> float:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"{self.url(name)}/metrics") as reply:
            line = re.search(rf"^varve_{metric}\b\S* (\S+)$", reply.read().decode(), re.MULTILINE)
        return float(line[1]) if line else 0  # A node that is starting lacks most metrics.

    def start(self, name: str, release: str) -> None:
        home = self.homes[release]
        self.releases[name] = release
        with (self.folder / f"{name}-{release}.log").open("w") as log:
            if name in self.apps:
                java = ["bash", "-c", 'source bin/find-jdk.sh && exec "$JAVA_HOME/bin/java" "$@"', "java"]
                java += [
                    "-Xmx512m",
                    "--enable-native-access=ALL-UNNAMED",
                    "-cp",
                    home / "target/builds/current/varve.jar",
                ]
                self.apps[name].start([*java, "testing/checks/ClaimsApp.java", self.folder / "db", QUERY], log)
            else:
                role = self.nodes[name]["role"]
                line = [home / "bin/varve", role, "--dir", "db", "--name", name, *OPTIONS.get(role, [])]
                self.processes[name] = subprocess.Popen(line, cwd=self.folder, stdout=log, stderr=log)

    def await_ready(self, name: str) -> None:
        def ready() -> bool:
            return health(self.url(name)) == 200 and ("relay" not in name or self.metric(name, "relay_warm") == 1)

        assert seconds_until(ready, 180) is not None, f"{name} is not ready"

    def upgrade(self, name: str) -> None:
        print(time.strftime("%T"), "upgrading", name, flush=True)
        if name in self.apps:
            self.apps[name].stop()
            self.start(name, "new")
        else:
            self.processes[name].terminate()
            assert self.processes[name].wait(30) == 0, f"{name} did not stop with status 0"
            self.start(name, "new")
            self.await_ready(name)
        time.sleep(STAGE_S)

    def close(self) -> None:
        for app in self.apps.values():
            app.stop()
        for process in reversed(self.processes.values()):
            process.terminate()
            process.wait()


def upgrade_all(cluster: Deployment) -> None:
    for name in ("storage-1", "storage-2", "storage-3"):
        cluster.command("new", "can-lose", name, "--wait")
        cluster.upgrade(name)
    nodes = json.loads(cluster.command("new", "status", "--json"))["nodes"]
    standby, writer = sorted((node for node in nodes if node["role"] == "transactor"), key=lambda node: node["active"])
    cluster.upgrade(standby["name"])
    cluster.command("new", "handover")
    cluster.upgrade(writer["name"])
    for name in ("relay-1", "peer-1", "app-1", "relay-2", "peer-2", "app-2"):
        cluster.upgrade(name)
    for name in ("indexer-1", "indexer-2"):
        upgrade_indexer(cluster, name)


def upgrade_indexer(cluster: Deployment, name: str) -> None:
    indexed = json.loads(cluster.command("new", "status", "--json"))["indexedT"]
    cluster.upgrade(name)
    assert seconds_until(lambda: cluster.metric(name, "notary_ledger_t") >= indexed, 120) is not None


def log_until(peer: Peer, t: int) -> list[Any]:
    log: list[Any] = []
    while len(log) < t:
        page = get(peer, "log", **{"from": len(log) + 1, "to": t})
        assert page.status == 200, page
        log += page.result
    return log


def past_answers(peer: Peer, t: int) -> list[Any]:
    log = log_until(peer, t)
    answers = [log, post(peer, "query", query="[:find (sum ?r) :with ?c :where [?c :claim/reserve ?r]]", asOf=t).result]
    for claim in CLAIMS[:50]:
        entity = ["claim/number", claim]
        answers.append(post(peer, "history", entity=entity, components=True, asOf=t).result)
        answers.append(post(peer, "pull", entity=entity, pattern="[*]", asOf=log[-9]["instant"]).result)
    assert all(answers)
    return answers


def try_upgrade(cluster: Deployment, found: Findings) -> None:
    for name in cluster.nodes:
        cluster.start(name, "old")
    cluster.command("old", "create")
    for name in cluster.nodes:
        cluster.await_ready(name)
    for name in cluster.apps:
        cluster.start(name, "old")
    peer = cluster.peers["peer-1"].peer
    assert write(peer, SCHEMA).status == 200
    for first in range(0, len(CLAIMS), 500):
        loaded = write(peer, [change(claim, 0) for claim in CLAIMS[first : first + 500]]).body["t"]
    refusal = post(peer, "transact", **REFUSED)
    found.control(refusal.status in (400, 409), "the old writer refuses a key", refusal)

    load = Load(cluster.releases, loaded)
    with ThreadPoolExecutor(6) as threads:
        kinds = ("write", "pull", "query")
        clients = [threads.submit(load.run, some, kind) for some in (cluster.peers, cluster.apps) for kind in kinds]
        try:
            time.sleep(3 * STAGE_S)
            old_t = load.acknowledged_t
            before = past_answers(peer, old_t)
            (cluster.folder / "checkpoint").write_text(cluster.command("old", "checkpoint"))
            cluster.command("old", "backup", "--to", "backup")
            upgrade_all(cluster)
            time.sleep(3 * STAGE_S)
        finally:
            load.stopping.set()
    for client in clients:
        client.result()

    last_t = max(one.t for one in load.writes)
    judge(load, log_until(peer, last_t), found)
    found.expect(past_answers(peer, old_t) == before, f"the log, histories and dates up to t = {old_t} are unchanged")
    search = '[:find (count ?n) . :where [(fulltext $ :note/body "visit") [[?n]]]]'
    notes = post(peer, "query", query=search, asOf=last_t)
    found.expect(notes.result == len(CLAIMS) + len(load.writes), "a search finds the notes of both releases", notes)
    assert write(peer, [{"claim/number": "later"}]).status == 200
    refusal = post(peer, "transact", **REFUSED)
    found.expect(refusal.status in (400, 409), "the refused key stays refused", refusal)
    cluster.command("new", "verify", "--checkpoint", "checkpoint")
    cluster.command("new", "backup", "--to", "backup")
    print(cluster.command("new", "verify", "--backup", "backup"), end="")
    dead = [name for name, process in cluster.processes.items() if process.poll() is not None]
    found.expect(not dead, "no node died", dead)


def judge(load: Load, log: list[Any], found: Findings) -> None:
    outcomes = Counter(load.outcomes)
    for outcome, count in sorted(outcomes.items()):
        print(f"{count:7}", *outcome)
    failed = [outcome for outcome in outcomes if outcome[-1] != "ok"]
    found.control(len(outcomes) - len(failed) == 12, "both releases made each call, over HTTP and in Java")
    found.expect(all(kind == "write" for _, _, kind, _ in failed), "no read failed", failed)
    problems = list(audit(log, load.writes, load.reads))
    found.expect(not problems, f"the log agrees with {len(load.writes)} writes and {len(load.reads)} reads", problems)
    planted = list(audit(log, [load.writes[0]._replace(t=1)], [load.reads[0]._replace(reserve=-1)]))
    found.control(len(planted) == 2, "the audit finds a planted loss and a planted wrong answer", planted)


def check() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--release", default=LAST_RELEASE, help="the old release's commit. Default: the last release")
    parser.add_argument("--old", type=Path, help="a checkout of the old release, in place of --release")
    parser.add_argument("--keep", type=Path, help="a folder in which to leave the cluster and its logs")
    parser.add_argument("--port", type=int, default=0, help="as for varve init")
    options = parser.parse_args()
    found = Findings()
    with tempfile.TemporaryDirectory() as temporary:
        folder = (options.keep or Path(temporary)).resolve()
        folder.mkdir(exist_ok=True)
        if not options.old:
            sources = subprocess.check_output(["git", "archive", "--prefix=old/", options.release])
            subprocess.run(["tar", "--extract"], input=sources, cwd=folder, check=True)
        subprocess.run(["bin/varve", "--version"], check=True)  # It builds now, and not under load.
        old = (options.old or folder / "old").resolve()
        with contextlib.closing(Deployment(folder, old, options.port)) as cluster:
            try_upgrade(cluster, found)
    found.finish()


if __name__ == "__main__":
    run(check)
