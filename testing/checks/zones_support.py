"""What the checks of zones and of failing disks share."""

import contextlib
import fcntl
import os
import shutil
import struct
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from http_support import post, seconds_until
from storage_support import Nodes
from varve import Peer

EXT4_SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, 2


def zone(nodes: Nodes, name: str, role: str | None = None) -> list[str]:
    return [n["name"] for n in nodes.known.values() if n.get("zone") == name and role in (None, n["role"])]


def commits(peer: Peer, within_s: float) -> bool:
    """Tells whether a small write to doc/n is acknowledged in time."""

    def send():
        return post(peer, "transact", data=[{"doc/n": -1}], timeoutMs=2_000).status == 200

    return seconds_until(send, within_s, 0.5) is not None


def within(nodes: Nodes, limit_s: float, *args: object) -> subprocess.CompletedProcess[str]:
    """Runs a command, and ends it with the status 124 if it takes too long."""
    line = ["timeout", "--kill-after=3", str(limit_s), "bin/varve", *map(str, args), "--dir", str(nodes.folder)]
    return subprocess.run(line, capture_output=True, text=True)


def voters(nodes: Nodes) -> list[str]:
    return [name for name in nodes.known if name.startswith("storage-") and nodes.metric(name, "log_voting") == 1]


@contextlib.contextmanager
def trickle(peer: Peer, pause_s: float = 0.05) -> Iterator[list[int]]:
    """Writes to doc/n in the background, and gives the numbers that are acknowledged."""
    saved, done = [], threading.Event()

    def send() -> None:
        while not done.wait(pause_s):
            reply = post(peer, "transact", data=[{"doc/n": len(saved)}], timeoutMs=2_000)
            if reply.status == 200:
                saved.append(reply.body["t"])

    thread = threading.Thread(target=send, daemon=True)
    thread.start()
    try:
        yield saved
    finally:
        done.set()
        thread.join()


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


def kill_disk(disk: Path) -> None:
    """Makes every call to a disk of `own_disk` fail with EIO."""
    assert os.path.ismount(disk), disk
    handle = os.open(disk, os.O_RDONLY)
    try:
        fcntl.ioctl(handle, EXT4_SHUTDOWN, struct.pack("I", WITHOUT_FLUSH))
    finally:
        os.close(handle)


def copy_disk(nodes: Nodes, name: str, to: Path) -> Path:
    nodes.pause(name)
    time.sleep(0.1)
    shutil.copytree(nodes.folder / name, to / name)
    nodes.resume(name)
    return to / name
