#!/usr/bin/env python3
"""A peer is back on its relay within 10 s of the relay being warm and up to date (docs/read-path.md).

A machine with a relay and a peer stands still for 30 s, while the peer has reads under way.
A second relay is elsewhere. All run in a network namespace of the check's own.
The control is the same pause with no read under way.
"""

import contextlib
import http.client
import json
import os
import random
import signal
import threading
import time

from host_support import Deployment, enter_own_network, scratch
from http_support import Findings, run, seconds_until
from varve import attribute

PAUSE_S, RETURN_S, WATCH_S = 30, 10, 60
CLAIMS = 20_000


def check() -> None:
    found = Findings()
    with scratch() as folder, Deployment(folder / "db") as nodes:
        hosts = {"storage": "2,3,4", "transactors": "5", "indexers": "6", "relays": "1,7", "peers": "1"}
        nodes.command(
            "init", *(f"--{role}=" + ",".join(f"127.0.0.{n}" for n in at.split(",")) for role, at in hosts.items())
        )
        listed = {
            node["name"]: node["http"] for node in json.loads((nodes.folder / "cluster.json").read_text())["nodes"]
        }
        nodes.start(*listed)
        nodes.command("create")

        def metric(name: str, which: str) -> float | None:
            with (
                contextlib.suppress(OSError),
                contextlib.closing(http.client.HTTPConnection(listed[name], timeout=3)) as link,
            ):
                link.request("GET", "/metrics")
                for line in link.getresponse().read().decode().splitlines():
                    if line.startswith((f"varve_{which} ", f"varve_{which}{{")):
                        return float(line.split()[-1])
            return None

        def is_home() -> bool:
            return metric("peer-1", "peer_relays_passed") == 0

        nodes.commit(
            "schema",
            [attribute("claim/number", "long", unique="identity"), attribute("claim/region", "long", index=True)],
        )
        nodes.commit("claims", [{"claim/number": n, "claim/region": n % 2000} for n in range(CLAIMS)])
        found.control(seconds_until(is_home, 30) is not None, "the peer reads through its first relay")
        time.sleep(5)
        reading = threading.Event()

        def read() -> None:
            query = "[:find ?n :in $ ?r :where [?c :claim/region ?r] [?c :claim/number ?n]]"
            for _ in range(100_000):
                if not reading.is_set():
                    return
                nodes.send("query", query=query, args=[random.randrange(10**6)], timeoutMs=45_000)

        def away_after_pause(readers: int) -> float | None:
            reading.set()
            threads = [threading.Thread(target=read, daemon=True) for _ in range(readers)]
            for thread in threads:
                thread.start()
            time.sleep(3)
            names = ["relay-1", "peer-1"]
            for number in (signal.SIGSTOP, signal.SIGCONT):
                for name in names:
                    os.kill(nodes.running[name].pid, number)
                    time.sleep(0.02)
                time.sleep(PAUSE_S if number == signal.SIGSTOP else 3)
                names.reverse()
            reading.clear()
            for thread in threads:
                thread.join(60)
            found.control(all(metric(f"relay-{i}", "relay_warm") for i in (1, 2)), "both relays are warm")
            return seconds_until(is_home, WATCH_S)

        took = away_after_pause(readers=0)
        found.control(took is not None and took < RETURN_S + 5, "an idle peer is back after its pause", took)
        took = away_after_pause(readers=8)
        print(*(nodes.folder / "logs/peer-1.log").read_text().splitlines()[-4:], sep="\n")
        found.expect(took is not None and took < RETURN_S + 5, "a peer that was reading is back too", took)
        for name in ("relay-1", "relay-2"):  # A relay that is stopped deletes its shared file.
            nodes.running[name].terminate()
            nodes.running[name].wait(30)
    found.finish(f"away from a sound relay for over {WATCH_S} s" if took is None else f"back after {took:.0f} s")


if __name__ == "__main__":
    enter_own_network()
    run(check)
