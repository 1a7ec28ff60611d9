#!/usr/bin/env python3
"""A peer that knows the present log group takes nothing from the transactor of a former one.

The peer stays up while all else is killed, and the founder's host is started from an image of the time before the
group grew under 0.6.0. Then the other two members start.
"""

import shutil

from host_on_an_old_image import IMAGED, MEMBERS, NUMBERS, SCHEMA, grow_as_before, saves
from host_support import Deployment, scratch
from http_support import Findings, post, run, seconds_until, write
from storage_support import Nodes
from varve import cluster
from zones_support import within


def main() -> None:
    found = Findings()
    flags = ("--storage", 1, "--transactors", 1, "--peers", 1)
    with scratch() as image, cluster(*flags) as running, Nodes(running) as nodes:
        (peer,) = running.peers()
        write(peer, SCHEMA)
        write(peer, [{"claim/number": "early"}])
        nodes.pause("storage-1")
        shutil.copytree(running.folder / "storage-1", image / "storage-1")
        nodes.resume("storage-1")
        shutil.copy(running.folder / "cluster.json", image)
        grow_as_before(nodes)
        found.control(saves(peer, "saved", 60), "a group of three saves a transaction")
        found.control(within(nodes, 90, "can-lose", "storage-1", "--wait").returncode == 0, "storage-1 may be lost")
        nodes.varve("token", "add", "app", "--role", "read")
        nodes.refresh()
        version = nodes.metric("storage-2", "access_version")
        knows = seconds_until(lambda: nodes.metric("peer-1", "access_version") == version, 60)
        found.control(knows is not None, "the peer has heard from that group")
        nodes.kill(*(name for name, node in nodes.known.items() if node["pid"] and name != "peer-1"))
        nodes.put_back("storage-1", image / "storage-1")

        with Deployment(nodes.folder) as restarted:
            restarted.start(*IMAGED, flags=("--cluster", str(image / "cluster.json")))
            writes = seconds_until(lambda: nodes.metric("transactor-1", "active") == 1, 90, 0.5)
            found.control(writes is not None, "the former group has a writer")
            taken = [number for number in ("doomed 0", "doomed 1") if saves(peer, number, 5)]
            restarted.start(*MEMBERS[1:])
            found.expect(saves(peer, "late", 90), "writes resume", nodes.log("transactor-1").splitlines()[-3:])
            held = post(peer, "query", query=NUMBERS, sync=True, timeoutMs=30_000)
            found.expect(not taken, "no write was acknowledged without the majority", taken)
            found.expect({"early", "saved", "late"} <= set(held.result or []), "the peer has the true log", held.body)
    found.finish()


if __name__ == "__main__":
    run(main)
