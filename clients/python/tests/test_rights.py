"""Runs the commands of docs/operating/rights.md on a cluster of their own, and holds the three roles to the page."""

import os
import re
import subprocess
from collections.abc import Iterator

import pytest

import varve
from cluster import CHECKOUT, Cluster
from proxy import Proxy, cut_at

PAGE = (CHECKOUT / "docs/operating/rights.md").read_text()
SCRIPTS = re.findall(r"```sh\n(.*?)```", PAGE, re.DOTALL)
NOTES = "[:find [?text ...] :where [_ :note/body ?text]]"


def run(cluster: Cluster, script: str) -> None:
    path = f"{CHECKOUT / 'bin'}:{os.environ['PATH']}"
    subprocess.run(["bash", "-ec", script], cwd=cluster.folder.parent, env={**os.environ, "PATH": path}, check=True)


def connect(cluster: Cluster, name: str, url: str | None = None) -> varve.Connection:
    connection = cluster.connect(url, token=(cluster.folder.parent / f"{name}.token").read_text())
    connection.db(sync=True)
    return connection


@pytest.fixture(scope="module")
def guarded(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with Cluster(tmp_path_factory.mktemp("rights") / "D", port="0") as running:
        run(running, SCRIPTS[0])
        admin = running.connect()
        admin.db(sync=True)
        assert not admin.policy_applies
        with pytest.raises(varve.InvalidError, match="varve rights enable"):
            admin.transact([["db/enableRights"]])
        run(running, SCRIPTS[1])
        yield running


def test_the_three_roles(guarded: Cluster) -> None:
    table = re.findall(r"^\| (ann|nia|abe) \| (.*) \|$", PAGE, re.MULTILINE)
    assert len(table) == 3
    ann, nia, abe = callers = [connect(guarded, name) for name, _ in table]
    assert [", ".join(sorted(caller.query(NOTES))) for caller in callers] == [notes for _, notes in table]
    assert all(caller.policy_applies for caller in callers)
    assert ann.pull("[*]", ("claim/number", "C-2")) is None

    run(guarded, SCRIPTS[2])
    abe.db(sync=True)
    assert sorted(abe.as_of(2).query(NOTES)) == ["Flood", "Whiplash"]
    assert sorted(abe.query(NOTES)) == ["Flood", "Paid by card", "Whiplash"]

    for notes, writer in [("claim/notes", ann), ("claim/medical-notes", nia)]:
        change = [{"db/id": ("claim/number", "C-1"), notes: [{"note/body": "Seen"}]}]
        for other in set(callers) - {writer}:
            with pytest.raises(varve.ForbiddenError):
                other.transact(change)
        for _ in range(2):
            with pytest.raises(varve.ForbiddenError):
                (nia if writer is ann else ann).transact(change, key=notes)
        writer.transact(change)


def test_a_stream_does_not_go_on_with_other_rights(guarded: Cluster) -> None:
    admin = guarded.connect()
    admin.transact([{"claim/number": f"B-{n:05}", "claim/region": "north"} for n in range(20_000)])
    with Proxy(guarded.urls[0]) as proxy:
        ann = connect(guarded, "ann", proxy.url)
        # A try that times out uses up a fault, so every try is cut until one has given a row.
        proxy.faults += [cut_at(0.5)] * 100
        rows = ann.datoms("avet", "claim/number")
        first = next(rows)
        proxy.faults.clear()
        admin.transact([("db/add", first.e, "claim/region", "south")])
        ann.db(sync=True)
        with pytest.raises(varve.ForbiddenError, match="rights have changed"):
            list(rows)
        proxy.shutdown()
