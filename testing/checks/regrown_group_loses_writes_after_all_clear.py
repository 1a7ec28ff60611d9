#!/usr/bin/env python3
"""A cluster of which `varve status` says that it needs no move loses no acknowledged write to one old disk.

Under 0.6.0 a log group shrinks from three members to one, and grows to three again. It is upgraded. After a power cut
the first member's host runs from an image of the time when it was alone, with this release's programs, and takes a
write. Then the other two start. Either `status` asked for a move, or that write is refused or kept. With `--control`
the host starts on its true disk. VARVE_EARLIER may name a built checkout of 0.6.0, which is otherwise built from git.
"""

import shutil
import sys

import upgrade_support
from host_support import Deployment, scratch
from http_support import Findings, post, run, seconds_until, write
from storage_support import Nodes, note
from upgrade_support import Mixed, earlier_release
from varve import Cluster, attribute

upgrade_support.EARLIER_COMMIT = "2f0ff918"
IMAGED = ("storage-1", "transactor-1", "indexer-1")
NUMBERS = "[:find [?n ...] :where [_ :claim/number ?n]]"


def main() -> None:
    found = Findings()
    with scratch() as work, Mixed(work / "D", earlier_release(work)) as mixed:
        mixed.old("up", "--port", 0, "--transactors", 1, "--peers", 1)
        peer, image = mixed.peer(), work / "image"

        def saves(number: str, within_s: float) -> bool:
            def send():
                return post(peer, "transact", data=[{"claim/number": number}], key=number, timeoutMs=2000).status == 200

            return seconds_until(send, within_s, 0.5) is not None

        write(peer, [attribute("claim/number", "string", unique="identity")])
        for name in ("storage-3", "storage-2"):
            mixed.old("member", "remove", name)
        mixed.old("down")
        for name in IMAGED:
            shutil.copytree(mixed.folder / name, image / name)
        shutil.copy(mixed.folder / "cluster.json", image)
        mixed.old("up")
        for _ in range(2):
            mixed.old("member", "add", "--log")
        mixed.old("down")

        mixed.new("up")
        with Nodes(Cluster(mixed.folder)) as nodes:
            members = nodes.members()[0]
            found.control(
                len(members) == 3 and saves("saved", 30), "the upgraded group of three saves a claim", members
            )
            needs_moving = mixed.status()["needsMoving"]
            note(f"status gives needsMoving: {needs_moving}")
            nodes.kill(*(name for name, node in nodes.known.items() if node["pid"]))
            flags = ()
            if "--control" not in sys.argv:
                flags = ("--cluster", str(image / "cluster.json"))
                for name in IMAGED:
                    nodes.put_back(name, image / name)
            with Deployment(mixed.folder) as restarted:
                restarted.start(*IMAGED, "peer-1", flags=flags)
                acknowledged = saves("meanwhile", 30)
                note(f"the lone host acknowledges a claim: {acknowledged}")
                restarted.start(*members[1:])

                def votes():
                    return all(nodes.metric(name, "log_voting") == 1 for name in members)

                def numbers():
                    return post(peer, "query", query=NUMBERS, sync=True).result or []

                whole = seconds_until(lambda: votes() and "saved" in numbers(), 60, 0.5) is not None
                found.control(whole, "the group is whole again, with its earlier claim", numbers())
                lost = acknowledged and "meanwhile" not in numbers()
                found.expect(
                    needs_moving is True or not lost, "after an all-clear, no acknowledged claim is lost", numbers()
                )
    found.finish(f"needsMoving was {needs_moving}, and {int(lost)} acknowledged write was lost")


if __name__ == "__main__":
    run(main)
