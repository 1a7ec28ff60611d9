"""A few nodes of testing/promises' lab, each on a host that is a network namespace. It needs root."""

import argparse
import contextlib
import json
import os
import sys
import uuid

from host_support import scratch
from http_support import seconds_until
from varve import cli

sys.path.append("testing/promises")
from lab import Lab  # noqa: E402


@contextlib.contextmanager
def small_lab():
    """Three storage nodes, two transactors, two indexers, and relay-1 with peer-1."""
    if "VARVE_CHECK_LAB" not in os.environ:
        cli("--help")
        os.environ["VARVE_CHECK_LAB"] = "1"
        os.execvp(
            "unshare", "unshare --net --pid --mount-proc --fork --kill-child".split() + [sys.executable, *sys.argv]
        )
    options = argparse.Namespace(
        node_cores=0, transactor_cores=0, log_members=3, importing=False, disks=False, clocks=False, index_after=250_000
    )
    with scratch() as folder:
        lab = Lab(folder, options)
        for node in lab.of("peer", "relay"):
            node.retired = node.name not in ("peer-1", "relay-1")
        try:
            lab.create()
            yield lab
        finally:
            lab.kill(*lab.of())


def call(lab, name, wait_s=5, **body):
    """Gives the reply of peer-1, or None if the call failed."""
    text = lab.fetch(lab.nodes["peer-1"], f"/v1/{name}", wait_s + 3, body | {"timeoutMs": int(wait_s * 1000)})
    return text and json.loads(text)


def save(lab, data, within_s=30, wait_s=5):
    """Sends one keyed write until it is saved, and gives its reply, or None."""
    key, replies = str(uuid.uuid4()), []
    seconds_until(lambda: replies.append(call(lab, "transact", wait_s, key=key, data=data)) or replies[-1], within_s)
    return replies[-1]
