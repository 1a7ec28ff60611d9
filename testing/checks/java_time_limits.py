#!/usr/bin/env python3
"""In Java, a read ends within its time limit while the nodes that it needs are silent.

The limit is the call's own, or else the 5 s of docs/limits.md. The check allows 2 s more.
"""

import contextlib
import subprocess
import threading
from collections.abc import Iterator

from host_support import compiled, jdk, scratch, with_varve
from http_support import Findings, await_indexing, run, write
from varve import Cluster, attribute, cli, cluster, frozen

LIMITS_S = {"query": 1, "scan": 1, "checkpoint": 1, "pull": 5, "history": 5, "log": 5}
SLACK_S, LONGEST_S = 2, 70
SCHEMA = [
    attribute("claim/number", "string", unique="identity"),
    attribute("claim/region", "string", index=True),
    attribute("claim/parent", "ref"),
    attribute("claim/due", "long"),
]


@contextlib.contextmanager
def application(running: Cluster, class_path: str) -> Iterator[subprocess.Popen[str]]:
    command = [jdk() / "bin/java", "--enable-native-access=ALL-UNNAMED", "-Xmx512m"]
    command += ["-cp", class_path, "TimeLimits", running.folder]
    process = subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
    )
    try:
        if process.stdout.readline() != "ready\n":
            raise RuntimeError("the application did not start")
        yield process
    finally:
        process.kill()
        process.wait()


def calls(process: subprocess.Popen[str], first_claim: int) -> dict[str, tuple[float, str]]:
    took = dict.fromkeys(LIMITS_S, (float(LONGEST_S), "still running"))
    timer = threading.Timer(LONGEST_S, process.kill)
    timer.start()
    print(first_claim, file=process.stdin, flush=True)
    while len(words := process.stdout.readline().split()) == 3:
        took[words[0]] = float(words[1]), words[2]
    timer.cancel()
    return took


def main() -> None:
    findings = Findings()
    with scratch() as folder, cluster() as running:
        class_path = with_varve(compiled("TimeLimits", folder))
        peer = running.peers()[0]
        write(peer, SCHEMA)
        for first in range(0, 2000, 100):
            claims = range(first, first + 100)
            write(peer, [{"claim/number": f"C-{i}", "claim/due": i, "claim/region": f"r{i}"} for i in claims])
        await_indexing(running)
        with application(running, class_path) as process:
            took = calls(process, 100)
            findings.control(
                {end for _, end in took.values()} <= {"ok", "timeout"}, "with no fault, none is refused", took
            )
            took = calls(process, 500)
            findings.control({end for _, end in took.values()} == {"ok"}, "and once warm, all are answered", took)
        overruns = []
        for roles in ("storage",), ("relay", "storage", "indexer"):
            for relay in running.nodes("relay"):  # It forgets what it has read.
                cli("down", "--dir", running.folder, relay["name"])
                cli("start", "--dir", running.folder, relay["name"])
            with application(running, class_path) as process, contextlib.ExitStack() as paused:
                for node in [node for role in roles for node in running.nodes(role)]:
                    paused.enter_context(frozen(node["pid"]))
                took = calls(process, 500 + 400 * len(roles))
            for name, (seconds, end) in took.items():
                what = f"with {', '.join(roles)} paused, {name} ends within its {LIMITS_S[name]} s"
                findings.expect(seconds <= LIMITS_S[name] + SLACK_S, f"{what} ({seconds:.1f} s)", end)
                overruns.append((seconds - LIMITS_S[name], name))
    seconds, name = max(overruns)
    findings.finish(f"the worst is {name}, which ended {seconds:+.1f} s from its limit")


if __name__ == "__main__":
    run(main)
