"""What the checks of zones and of failing disks share."""

import contextlib
import os
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

from http_support import post, seconds_until
from storage_support import Nodes
from varve import Peer

EXT4_SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, 2


def commits(peer: Peer, within_s: float) -> bool:
    """Tells whether a small write to doc/n is acknowledged in time."""

    def send():
        return post(peer, "transact", data=[{"doc/n": -1}], timeoutMs=2_000).status == 200

    return seconds_until(send, within_s, 0.5) is not None


def within(nodes: Nodes, limit_s: float, *args: object) -> subprocess.CompletedProcess[str]:
    """Runs a command, and ends it with the status 124 if it takes too long."""
    line = ["timeout", "--kill-after=3", str(limit_s), "bin/varve", *map(str, args), "--dir", str(nodes.folder)]
    return subprocess.run(line, capture_output=True, text=True)


@contextlib.contextmanager
def own_disk(nodes: Nodes, name: str) -> Iterator[Path]:
    """Moves one storage node to an ext4 file system of its own. It needs `enter_own_mounts`."""
    folder, image, aside = nodes.folder / name, nodes.folder / f"{name}.img", nodes.folder / f"{name}.moved"
    nodes.varve("down", name)
    folder.rename(aside)
    folder.mkdir()
    subprocess.run(["truncate", "-s", "512M", image], check=True)
    subprocess.run(["mkfs.ext4", "-q", image], check=True)
    subprocess.run(["mount", "-o", "loop", image, folder], check=True)
    try:
        shutil.copytree(aside, folder, dirs_exist_ok=True)
        nodes.start(name)
        yield folder
    finally:
        nodes.varve("down", check=False)
        subprocess.run(["umount", "--lazy", folder], capture_output=True)


@contextlib.contextmanager
def hung(disk: Path) -> Iterator[None]:
    """Makes every write to a disk of `own_disk` wait."""
    assert os.path.ismount(disk), disk
    subprocess.run(["fsfreeze", "--freeze", disk], check=True)
    try:
        yield
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", disk], check=True)
