#!/usr/bin/env python3
"""One host's part of the density test, and its report. hosts.sh calls this from a bundle.

  hosts.sh ADDRESS density RUN --start-at INSTANT [OPTION...]   on every host at once
  hosts.sh ADDRESS report RUN [--from SECOND] [--to SECOND]      to print it again
  density.py merge FOLDER RUN                                    on all hosts' copies from --into

Options that are not listed here, such as --burst-at and --uniform-closed, go to `bench plan`.
"""

import argparse
import collections
import concurrent.futures
import datetime
import http.client
import ipaddress
import json
import os
import re
import shutil
import signal
import socket
import ssl
import statistics
import subprocess
import sys
import tempfile
import time
import typing
from pathlib import Path

HERE = Path(__file__).resolve().parent
WINDOW_S = 10
LEAST_LEAD_S = 15
CORES = os.cpu_count() or 1
TICKS_PER_S = os.sysconf("SC_CLK_TCK")
DRIVING_ROLES = ("peers", "remote-peers", "writers")
FETCHES = re.compile(r"^varve_relay_entities_rounds_(\d)_total (\S+)$", re.MULTILINE)
STORAGE_READS = re.compile(r"^varve_segment_client_(requests|ranges)_total (\S+)$", re.MULTILINE)
ROWS = {
    "CLAIM": "whole claim",
    "NEWEST": "  newest",
    "OWN_WRITE": "  own write",
    "BY_DATE": "  by date",
    "BY_NUMBER": "  by number",
    "FIRST_READ": "  new to the peer",
    "READ_BEFORE": "  read before",
    "OPEN": "  open",
    "CLOSED": "  closed",
    "DATALOG": "Datalog",
    "WORKLIST": "  worklist",
    "TOTALS": "  totals",
    "PARTY": "  by party",
    "HISTORY": "history",
    "COMMIT": "commit",
    "VISIBLE_EVERYWHERE": "commit to visible",
}


class Loss(typing.NamedTuple):
    """A zone that is gone from a timed second to the end of the run."""

    zone: str
    second: int


class Host:
    """This machine's place in the bundle's list of hosts."""

    def __init__(self, address: str, run: str) -> None:
        self.address = address
        self.run = run
        self.work = Path(os.environ["VARVE_WORK"])
        self.folder = self.work / "results" / run
        self.log = self.work / "logs" / f"{run}.log"
        lines = [line.split() for line in (HERE / "hosts").read_text().splitlines() if line.split()]
        self.listed = [words[:2] for words in lines]
        self.zones = {words[0]: words[2] for words in lines if words[2:]}
        self.roles = [role for host, role in self.listed if host == address]
        if not self.roles:
            sys.exit(f"{address} is not in {HERE / 'hosts'}")
        cluster = json.loads((self.work / "cluster/cluster.json").read_text())
        self.nodes = [node for node in cluster["nodes"] if node["address"].rsplit(":", 1)[0] == address]

    def with_role(self, role: str) -> list[str]:
        return [host for host, listed in self.listed if listed == role]

    def step(self, *words: object) -> None:
        subprocess.run([HERE / "hosts.sh", self.address, *map(str, words)], check=True)

    def pid(self, node: dict) -> int:
        return int((self.work / f"{node['name']}.pid").read_text())


def get(node: dict, path: str) -> str:
    """Returns a node's reply over HTTP, or nothing if it gives none."""
    cluster = Path(os.environ["VARVE_WORK"], "cluster")
    host, port = node["http"].rsplit(":", 1)
    try:
        if ipaddress.ip_address(socket.gethostbyname(host)).is_loopback:
            connection = http.client.HTTPConnection(host, int(port), timeout=2)
        else:
            tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            tls.load_verify_locations(cluster / "credentials/authority.crt")
            connection = http.client.HTTPSConnection(host, int(port), timeout=2, context=tls)
        token = (cluster / "token").read_text().strip()
        connection.request("GET", path, headers={"Authorization": f"Bearer {token}", "Connection": "close"})
        return connection.getresponse().read().decode()
    except (OSError, http.client.HTTPException) as failure:
        print(f"{node['name']} gave no {path}: {failure}", flush=True)
        return ""


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def process_seconds(host: Host) -> dict[str, float]:
    """Returns the processor time of this host's nodes and drivers, under keys like "relay 4711"."""
    kinds = {}
    for node in host.nodes:
        try:
            kinds[host.pid(node)] = node["role"]
        except (OSError, ValueError):
            pass  # It has not been started.
    for file in host.folder.glob("*.pid"):
        kinds[int(file.read_text() or 0)] = "peers"
    seconds = {}
    for pid, kind in kinds.items():
        try:
            fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
        except OSError:
            continue  # It has ended.
        seconds[f"{kind} {pid}"] = (int(fields[11]) + int(fields[12])) / TICKS_PER_S
    return seconds


def sample(host: Host, second: int) -> dict:
    """Returns running totals. One that belongs to a process has its pid in its key, so a restart counts from 0."""
    stat = Path("/proc/stat").read_text()
    user, nice, system, _, _, irq, softirq, steal = map(int, stat.split()[1:9])
    totals = process_seconds(host) | {
        "clock": time.monotonic(),
        "machine": (user + nice + system + irq + softirq) / TICKS_PER_S,
        "stolen": steal / TICKS_PER_S,
        "switches": int(stat.split("\nctxt ")[1].split()[0]),
    }
    for node in host.nodes:
        if node["role"] == "relay":
            metrics = get(node, "/metrics")
            for rounds, count in FETCHES.findall(metrics):
                totals[f"rounds{rounds} {host.pid(node)}"] = float(count)
            for kind, count in STORAGE_READS.findall(metrics):
                totals[f"{kind} {host.pid(node)}"] = float(count)
    return {"second": second, "totals": totals}


def confine(host: Host, cores: int) -> None:
    """Holds every thread of this host's nodes and drivers to its first so many cores."""
    for process in process_seconds(host):
        command = ["taskset", "--all-tasks", "--cpu-list", "--pid", f"0-{cores - 1}", process.split()[1]]
        subprocess.run(command, capture_output=True)


def inflict(host: Host, fault: str, timed_from: float, seconds: int) -> None:
    """Kills or pauses a node of this host and brings it back, or takes half its cores for a while."""
    victim, action, *times = fault.split(":")
    first, lasting, every = [*map(float, times), seconds][:3]
    if action == "halve":
        if victim == host.address:
            sleep_until(timed_from + first)
            confine(host, CORES // 2)
            sleep_until(timed_from + first + lasting)
            confine(host, CORES)
        return
    while first + lasting < seconds:
        # Who writes is asked beforehand, or the successor on another host could be hit too.
        sleep_until(timed_from + first - 1)
        nodes = [
            node
            for node in host.nodes
            if node["name"] == victim
            or (victim in ("transactors", "relays") and victim == node["role"] + "s")
            or (victim == "writer" and node["role"] == "transactor" and '"active":true' in get(node, "/health"))
        ]
        sleep_until(timed_from + first)
        for node in nodes:
            print(f"{action} {node['name']} at second {first:g}", flush=True)
            os.kill(host.pid(node), signal.SIGSTOP if action == "pause" else signal.SIGKILL)
        sleep_until(timed_from + first + lasting)
        for node in nodes:
            if action == "wipe":
                shutil.rmtree(host.work / node["name"], ignore_errors=True)
            if action == "pause":
                os.kill(host.pid(node), signal.SIGCONT)
            else:
                host.step("start", node["name"])
        first += every


def vanish(host: Host, moment: float, until: float) -> None:
    """Silences this host's nodes and drivers. They are killed only after the run, since that would close sockets."""
    sleep_until(moment - 1)
    pids = [int(process.split()[1]) for process in process_seconds(host)]
    for when, action in ((moment, signal.SIGSTOP), (until, signal.SIGKILL)):
        sleep_until(when)
        for pid in pids:
            os.kill(pid, action)
    for node in host.nodes:
        shutil.rmtree(host.work / node["name"], ignore_errors=True)


def perform(host: Host, options: argparse.Namespace, plan_options: list[str]) -> None:
    remote = options.peers if options.remote_peers is None else options.remote_peers
    os.environ["VARVE_REMOTE_PEERS"] = str(remote)
    beside = options.peers * len(host.with_role("peers"))
    readers = beside + remote * len(host.with_role("remote-peers"))
    drivers = sum({"peers": options.peers, "remote-peers": remote, "writers": 2}.get(role, 0) for role in host.roles)
    stages = [f"{options.seconds}:{options.writes}:{options.reads_each * readers}", *options.then]
    seconds = sum(int(stage.split(":")[0]) for stage in stages)
    driving = None
    if drivers:
        host.step(
            *("plan", host.run, options.peers, "--start-at", options.start_at, "--retell", options.retell),
            *("--facts", options.facts, "--open-claims", options.open_claims),
            *("--warmup", options.warmup, "--ramp", options.warmup // 2),
            *(f"--stage={stage}" for stage in stages),
            *plan_options,
        )
        driving = subprocess.Popen([HERE / "hosts.sh", host.address, "drive", host.run])
    timed_from = epoch_seconds(options.start_at) + options.warmup
    inflicting = concurrent.futures.ThreadPoolExecutor(len(options.fault) + 1)
    faults = [inflicting.submit(inflict, host, fault, timed_from, seconds) for fault in options.fault]
    if options.lose_zone and host.zones.get(host.address) == options.lose_zone.zone:
        vanish(host, timed_from + options.lose_zone.second, timed_from + seconds)
        (host.folder / "vanished").touch()
        return
    machine = {
        "address": host.address,
        "roles": host.roles,
        "cores": CORES,
        "drivers": drivers,
        "readersPerRelayed": readers / max(1, beside),
        "samples": [],
        "zoneLostAt": options.lose_zone and options.lose_zone.second,
    }
    for second in [*range(-(options.warmup // WINDOW_S) * WINDOW_S, seconds, WINDOW_S), seconds]:
        # Drivers exit as the run ends, and their processor time goes with them.
        sleep_until(timed_from + min(second, seconds - 0.2))
        machine["samples"].append(sample(host, second))
    (host.folder / "machine.json").write_text(json.dumps(machine))
    if driving:
        driving.wait()
        if options.lose_zone:
            host.step("summarize", host.run, "--into", host.folder, "--window", 1)
            (host.folder / "drivers.summary.gz").rename(host.folder / "seconds.gz")
        host.step("summarize", host.run, "--into", host.folder)
    if [address for role in ("writers", *DRIVING_ROLES) for address in host.with_role(role)][:1] == [host.address]:
        host.step("complete")
    # A fault that could not be made, as on a node that had died already, fails the run.
    for fault in faults:
        fault.result()


def epoch_seconds(instant: str) -> float:
    return datetime.datetime.fromisoformat(instant.replace("Z", "+00:00")).timestamp()


def run(host: Host, options: argparse.Namespace, plan_options: list[str]) -> None:
    """Does the work in a process of its own, which outlives a caller that may not wait so long."""
    if host.folder.exists():
        sys.exit(f"{host.folder} exists: give another name, or ask for its report")
    if epoch_seconds(options.start_at) < time.time() + LEAST_LEAD_S:
        now = datetime.datetime.now(datetime.UTC)
        sys.exit(f"--start-at must be at least {LEAST_LEAD_S} s away, and it is {now:%FT%TZ} here")
    if options.lose_zone:
        zone, second = options.lose_zone
        writers = [host.zones.get(address) for address in host.with_role("writers")]
        if zone not in host.zones.values() or not writers or zone in writers:
            sys.exit("--lose-zone needs a zone of the list of hosts, and writers that are outside it")
        if not 0 < second <= options.seconds - WINDOW_S:
            sys.exit(f"--lose-zone needs a timed second before the loss, and {WINDOW_S} after it")
    host.folder.mkdir(parents=True)
    if os.fork():
        return
    os.setsid()
    with open(host.log, "w") as log, open(os.devnull) as nothing:
        for source, stream in ((nothing, 0), (log, 1), (log, 2)):
            os.dup2(source.fileno(), stream)
    outcome = "ok"
    try:
        perform(host, options, plan_options)
    except Exception as failure:  # The caller prints it, with the end of the log.
        outcome = f"failed: {failure}"
    (host.folder / "outcome").write_text(outcome)
    os._exit(0)


def growth(machines: list[dict], first: int, last: int) -> collections.Counter:
    """Adds up how far each kind of total grew between two seconds."""
    grown: collections.Counter = collections.Counter()
    for machine in machines:
        before: dict[str, float] = {}
        for taken in machine["samples"]:
            if first < taken["second"] <= last and before:
                for key, total in taken["totals"].items():
                    grown[key.split()[0]] += total - before.get(key, 0)
            before |= taken["totals"]
    return grown


def processor_line(machine: dict, first: int, last: int) -> str:
    grown = growth([machine], first, last)
    cores = {kind: grown[kind] / grown["clock"] for kind in grown}
    parts = {kind: cores[kind] for kind in ("relay", "peers", "storage", "transactor", "indexer") if kind in cores}
    parts["other"] = cores["machine"] - sum(parts.values())
    split = ", ".join(f"{kind} {used:.2f}" for kind, used in parts.items())
    return (
        f"cores on {machine['address']}: {cores['machine']:.2f} of {machine['cores']} ({split});"
        f" stolen {cores['stolen']:.2f}; {cores['switches']:,.0f} switches/s"
    )


def storage_line(machines: list[dict], claims: int, first: int, last: int) -> str:
    grown = growth(machines, first, last)
    if not claims or not any(kind.startswith("rounds") for kind in grown):
        return "from storage: not available"
    trips = [grown[f"rounds{rounds}"] for rounds in (1, 2, 3)]
    line = f"from storage: {sum(trips) / claims:.2%} of whole claims"
    if machines[0]["readersPerRelayed"] > 1:
        line += f" ({sum(trips) / claims / machines[0]['readersPerRelayed']:.2%} with a share of the remote peers')"
    shares = " / ".join(f"{count / max(1, sum(trips)):.1%}" for count in trips)
    asked = (grown["rounds0"] + sum(trips)) / claims
    return f"{line}; in 1 / 2 / 3+ round trips: {shares}; asked of relays {asked:.1%}"


def storage_reads_line(machines: list[dict], first: int, last: int) -> str:
    windows = [growth(machines, second, second + WINDOW_S) for second in range(first, last, WINDOW_S)]
    rates = " ".join(f"{window['requests'] / WINDOW_S:.0f}/{window['ranges'] / WINDOW_S:.0f}" for window in windows)
    return f"relays' requests/ranges to storage a second, by {WINDOW_S} s: {rates}"


def outage_lines(outages: list[dict]) -> list[str]:
    lines = [f"{len(outages)} outages of commits" + "".join(f" {outage['at']:.0f}s" for outage in outages)]
    for key, label in (("resumed", "resumed"), ("fullRate", "full rate"), ("caughtUp", "caught up")):
        times = [float("inf") if outage[key] is None else outage[key] for outage in outages]
        if times:
            listed = " ".join(f"{seconds:.2f}" for seconds in times)
            lines.append(f"  {label} after s, worst {max(times):.2f}: {listed}".replace("inf", "never"))
    if any(outage["gaps"] > 1 for outage in outages):
        lines.append("  gaps in each: " + " ".join(str(outage["gaps"]) for outage in outages))
    return lines


def merged(folders: list[Path], first: int, last: int) -> dict:
    """Returns what `bench report` makes of the summaries in some folders."""
    with tempfile.TemporaryDirectory() as scratch:
        for number, folder in enumerate(folders):
            shutil.copy(folder / "drivers.summary.gz", Path(scratch, f"{number}.summary.gz"))
        command = [HERE / "bin/bench", "report", "--out", scratch, f"--from={first}", f"--to={last}"]
        done = subprocess.run(command, capture_output=True, text=True)
        for file in Path(scratch).glob("report*.json"):
            costs = re.search(r"^Peer us/read.*^Driver us/read.*?$", done.stdout, re.MULTILINE | re.DOTALL)
            return json.loads(file.read_text()) | {"costs": costs[0]}
        sys.exit(f"bench report failed: {done.stderr[:500]}")


def zone_loss_lines(folders: list[Path], second: int, end: int) -> str:
    summaries = [folder / "seconds.gz" for folder in folders]
    command = [HERE / "bin/bench", "zone-loss", f"--at={second}", f"--for={end - second}", *summaries]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout.rstrip()


def machine_lines(folders: list[Path], machines: list[dict], first: int, last: int) -> list[str]:
    """Returns a line for each machine of peers, and the median of each column."""
    kinds = ("CLAIM", "OPEN", "CLOSED", "OWN_WRITE", "BY_NUMBER")
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        reports = list(pool.map(lambda folder: merged([folder], first, last), folders))
    rows = {}
    for machine, report in zip(machines, reports, strict=True):
        waits, grown = report["whole"]["waits"], growth([machine], first, last)
        rows[machine["address"]] = [
            *(waits["CLAIM"][key] for key in ("failed", "p50Ms")),
            *(waits[kind]["p99Ms"] for kind in kinds),
            *(grown[kind] / grown["clock"] for kind in ("machine", "stolen")),
            max(report["firstAnswerMillis"], default=0) / 1000,
        ]
    rows = dict(sorted(rows.items(), key=lambda row: row[1][2]))
    rows["median machine"] = [statistics.median(column) for column in zip(*rows.values(), strict=True)]
    heads = ("failed", "p50", "p99", "open", "closed", "own", "by t", "cores", "stolen", "start s")
    return [f"{'whole claims':18}" + "".join(f"{head:>9}" for head in heads)] + [
        f"{name:18}{failed:9.0f}" + "".join(f" {cell:8.2f}" for cell in cells)
        for name, (failed, *cells) in rows.items()
    ]


def describe(title: str, folders: list[Path], options: argparse.Namespace) -> bool:
    """Prints the report of some hosts together. Returns whether every driver ended with no wrong answer."""
    machines = [json.loads((folder / "machine.json").read_text()) for folder in folders]
    seconds = [taken["second"] for taken in machines[0]["samples"]]
    first = max((second for second in seconds if second <= options.first), default=seconds[0])
    last = min((second for second in seconds if second >= options.last), default=seconds[-1])
    if first >= last:
        sys.exit(f"the range is empty: the run has seconds {seconds[0]} to {seconds[-1]}")
    drivers = sum(machine["drivers"] for machine in machines)
    processors = [processor_line(machine, first, last) for machine in machines]
    heading = f"{title}, seconds {first} to {last}"
    if not drivers:
        print(heading, *processors, sep="\n")
        if any("relay" in machine["roles"] for machine in machines):
            print(storage_reads_line(machines, first, last))
        return True
    report = merged(folders, first, last)
    whole = report["whole"]
    lines = [
        f"{heading}: {drivers} peers, {whole['readsPerSecond']:,.0f} reads/s, {whole['commitsPerSecond']:,.0f} tx/s",
        f"{'ms':18}{'count':>9}{'failed':>8}{'p50':>9}{'p99':>9}{'p99.9':>9}{'max':>9}",
    ]
    for measure, label in ROWS.items():
        waits = whole["waits"][measure]
        if waits["count"]:
            times = "".join(f" {waits[key]:8.2f}" for key in ("p50Ms", "p99Ms", "p999Ms", "maxMs"))
            lines.append(f"{label:18}{waits['count']:9}{waits['failed']:8}{times}")
    writes = whole["waits"]["COMMIT"]["count"] > 0
    reads = whole["waits"]["NEWEST"]["count"] > 0
    measure = "CLAIM" if reads else "COMMIT"
    windows = " ".join(f"{window['waits'][measure]['p99Ms']:.1f}" for window in report["windows"])
    lines += [f"{ROWS[measure]} p99 by {WINDOW_S} s: {windows}", *processors]
    if reads:
        lines.append(report["costs"])
        if len(folders) > 1:
            lines += machine_lines(folders, machines, first, last)
    if starts := report["firstAnswerMillis"]:
        times = (starts[int(share * (len(starts) - 1))] / 1000 for share in (0.5, 0.9, 1))
        lines.append("first answers after s, half / 90% / last: " + " / ".join(f"{it:.1f}" for it in times))
    if any("peers" in machine["roles"] for machine in machines):
        lines.append(storage_line(machines, whole["waits"]["CLAIM"]["count"], first, last))
        lines.append(storage_reads_line(machines, first, last))
    if writes:
        lines += outage_lines(report["outages"])
    if lost_at := machines[0].get("zoneLostAt"):
        lines.append(zone_loss_lines(folders, options.lose_zone.second if options.lose_zone else lost_at, seconds[-1]))
    if report["problems"]:
        lines.append("; ".join(f"{count} {kind}" for kind, count in report["problems"].items()))
    lines.append(
        f"wrong answers {report['wrongAnswers']}; most unindexed facts {max(report['unindexedFacts']):,};"
        f" most resident {report['peakResidentMiB']} MiB"
        + ("" if report["ended"] == drivers else f"; INCOMPLETE: {report['ended']} of {drivers} drivers ended")
    )
    print(*lines, sep="\n")
    return report["wrongAnswers"] == 0 and report["ended"] == drivers


def report_host(host: Host, options: argparse.Namespace) -> bool:
    if not host.folder.exists():
        sys.exit(f"there is no run named {host.run} here")
    outcome = host.folder / "outcome"
    deadline = time.monotonic() + options.wait
    while not (outcome.exists() and outcome.read_text()):
        if time.monotonic() >= deadline:
            print(f"{host.run} is still running. Wait for it with: hosts.sh {host.address} report {host.run}")
            return True
        time.sleep(0.5)
    if (host.folder / "vanished").exists():
        print(f"{host.address} was lost with its zone. The step start brings its nodes back, empty.")
        return True
    files = [host.folder / name for name in ("machine.json", "drivers.summary.gz", "seconds.gz")]
    kept = [file for file in files if file.exists()]
    if options.into:
        (options.into / host.run).mkdir(parents=True, exist_ok=True)
        for file in [*kept, host.log]:
            shutil.copy(file, options.into / host.run)
    if outcome.read_text() != "ok":
        causes = [line[:200] for line in host.log.read_text().splitlines() if not line.startswith("\t")]
        print(outcome.read_text()[:200], *causes[-4:], sep="\n")
    title = f"{host.run} on {host.address} ({', '.join(host.roles)})"
    return bool(kept) and describe(title, [host.folder], options) and outcome.read_text() == "ok"


def report_all(root: Path, options: argparse.Namespace) -> bool:
    groups = collections.defaultdict(list)
    for file in sorted(root.rglob(f"{options.name}/machine.json")):
        machine = json.loads(file.read_text())
        role = next((role for role in DRIVING_ROLES if role in machine["roles"] and machine["drivers"]), "nodes")
        groups[role].append(file.parent)
    if not groups:
        sys.exit(f"{root} holds no copy of a run named {options.name}")
    roles = [role for role in (*DRIVING_ROLES, "nodes") if role in groups]
    return all([describe(f"{options.name}, {role}", groups[role], options) for role in roles])


def fault(text: str) -> str:
    if not re.fullmatch(r"[\w.-]+:(kill|wipe|pause|halve)(:[1-9]\d*){2,3}", text) or re.match(r"storage.*:wipe", text):
        raise ValueError(text)
    return text


def loss(text: str) -> Loss:
    zone, second = text.split(":")
    return Loss(zone, int(second))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.allow_abbrev = False
    parser.add_argument("action", choices=("run", "report", "merge"))
    parser.add_argument("place", help="this host's address or, to merge, the folder")
    parser.add_argument("name", help="the name of the run")
    parser.add_argument("--start-at", metavar="INSTANT", help="when the warm-up begins, alike on every host")
    for name, default, meaning in (
        ("facts", 400_000_000, "as imported"),
        ("open-claims", 500_000, "as imported"),
        ("peers", 25, "on each host of peers"),
        ("writes", 3000, "a second, in all"),
        ("reads-each", 160, "a second, by each peer"),
        ("warmup", 300, "seconds, over the first half of which reads rise"),
        ("seconds", 150, "that are timed"),
        ("retell", 16, "check every value of one answer in so many"),
        ("wait", 570, "seconds before returning, though the run goes on"),
    ):
        parser.add_argument(f"--{name}", type=int, default=default, metavar="N", help=f"{meaning} ({default})")
    parser.add_argument("--remote-peers", type=int, metavar="N", help="on each host with no relay (as --peers)")
    parser.add_argument(
        "--fault",
        type=fault,
        action="append",
        default=[],
        metavar="NODE:kill|wipe|pause|halve:AT:FOR[:EVERY]",
        help="in timed seconds. NODE is a name, writer, transactors or relays. For halve it is a host's address",
    )
    parser.add_argument(
        "--lose-zone",
        type=loss,
        metavar="ZONE:AT",
        help="its nodes and drivers fall silent at that timed second, and lose their disks",
    )
    parser.add_argument(
        "--then",
        action="append",
        default=[],
        metavar="SECONDS:WRITES:READS[:routed]",
        help="a further timed stage, with the rates of all hosts together",
    )
    parser.add_argument("--from", dest="first", type=int, default=0, metavar="SECOND", help="report from here")
    parser.add_argument("--to", dest="last", type=int, default=sys.maxsize, metavar="SECOND", help="and up to here")
    parser.add_argument("--into", type=Path, metavar="FOLDER", help="copy the files that merge needs there")
    options, plan_options = parser.parse_known_args()
    if plan_options and options.action != "run":
        parser.error(f"unknown options: {' '.join(plan_options)}")
    if options.action == "merge":
        sys.exit(0 if report_all(Path(options.place), options) else 1)
    host = Host(options.place, options.name)
    if options.action == "run":
        if not options.start_at:
            parser.error("give --start-at")
        run(host, options, plan_options)
    sys.exit(0 if report_host(host, options) else 1)


if __name__ == "__main__":
    main()
