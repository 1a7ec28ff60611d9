#!/usr/bin/env python3
"""One lost disk of three is outlasted, though another member was down through a change of members.

storage-3 is down, with a sound disk, while a fourth member is removed. storage-2 then loses its disk. Both are
started. Writes must resume without a `recover`. The control does the same with no change of members meanwhile.
"""

from http_support import Findings, run, write
from storage_support import Nodes, note, said
from varve import attribute, cluster
from zones_support import commits, within


def lose_a_disk_and_start_all(nodes: Nodes) -> None:
    nodes.kill("storage-2")
    nodes.put_back("storage-2", None)
    note(said(within(nodes, 15, "up")))
    nodes.refresh()


def main() -> None:
    found = Findings()
    with cluster("--peers", 1, "--transactors", 1) as running, Nodes(running) as nodes:
        (peer,) = running.peers()
        write(peer, [attribute("doc/n", "long")])
        nodes.kill("storage-3")
        found.control(commits(peer, 20), "writes go on without storage-3")
        lose_a_disk_and_start_all(nodes)
        found.control(commits(peer, 30), "with no change of members, writes resume")

        nodes.varve("member", "add", "--log")
        within(nodes, 30, "can-lose", "storage-3", "--wait")
        nodes.kill("storage-3")
        note(said(within(nodes, 20, "member", "remove", "storage-4")))
        found.control(
            len(nodes.members()[0]) == 3 and commits(peer, 20), "the group has three members again, and writes"
        )
        lose_a_disk_and_start_all(nodes)
        if not found.expect(
            commits(peer, 30),
            "writes resume, since only one disk of three was lost",
            nodes.log("storage-3").splitlines()[-1],
        ):
            print(within(nodes, 20, "member", "list").stdout)
    found.finish()


if __name__ == "__main__":
    run(main)
