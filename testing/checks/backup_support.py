"""What the checks of backups share: an object store on loopback, a proxy for it, followers and restores."""

import os
import shutil
import time
from pathlib import Path
from typing import Any

from http_support import Reply, post
from varve import Peer


def copy_operators_files(folder: Path, to: Path) -> None:
    """Copies a local cluster's directory without the nodes' own folders, as `varve init` would have left it."""
    shutil.copytree(folder / "credentials", to / "credentials")
    for file in folder.iterdir():
        if file.is_file():
            shutil.copy(file, to)


def commit(peer: Peer, data: list[Any], **more: Any) -> Reply:
    """As `write`, with further fields such as `db`."""
    fields, end = {"key": os.urandom(12).hex(), "timeoutMs": 30_000} | more, time.monotonic() + 60
    while True:
        reply = post(peer, "transact", data=data, **fields)
        if reply.status not in (0, 503, 504) or time.monotonic() > end:
            return reply
        time.sleep(0.25)
