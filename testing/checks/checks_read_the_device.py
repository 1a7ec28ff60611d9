#!/usr/bin/env python3
"""The checks of a copy see damage below the page cache, however the file system is mounted (L61).

Files are written and cached, and then a byte of each is flipped in the image under the file system. An ordinary read
must miss that, which is the control. Name kinds to run others than ext4's: they need their own mkfs.
"""

import mmap
import os
import subprocess
import sys
import zlib
from pathlib import Path

from host_support import compiled, java, scratch, with_varve
from http_support import Findings, run
from storage_support import enter_own_mounts

KINDS = {
    "ext4": ("ext4", "data=ordered"),
    "ext4-journal": ("ext4", "data=journal"),
    "xfs": ("xfs", "defaults"),
    "btrfs": ("btrfs", "max_inline=0"),
    "btrfs-compressed": ("btrfs", "max_inline=0,compress-force=lzo"),
}
DIRECT = ("ext4", "xfs", "btrfs")
SIZES = (200, 3000, 16_384, 70_001, 3_000_000)
MARK_BYTES = 32


def flip(image: Path, mark: bytes) -> None:
    with open(image, "r+b") as file, mmap.mmap(file.fileno(), 0) as device:
        at = device.find(mark)
        while at >= 0:
            device[at + MARK_BYTES // 2] ^= 0xFF
            at = device.find(mark, at + 1)


def check_kind(found: Findings, kind: str, work: Path, classes: Path) -> None:
    system, options = KINDS[kind]
    image, folder = work / f"{kind}.img", work / kind
    folder.mkdir()
    subprocess.run(["truncate", "-s", "320M", image], check=True)
    subprocess.run([f"mkfs.{system}", "-q", image], check=True, capture_output=True)
    subprocess.run(["mount", "-o", f"loop,{options}", image, folder], check=True)
    try:
        files = {str(size): os.urandom(2 * MARK_BYTES).ljust(size, b".") for size in SIZES}
        for name, content in files.items():
            (work / name).write_bytes(content)

        def checked() -> list[bool]:
            _, sums = java(with_varve(classes), "DeviceRead", work, folder, *files)
            return [seen == str(zlib.crc32(content)) for seen, content in zip(sums, files.values(), strict=True)]

        def cached() -> bool:
            return all((folder / name).read_bytes() == content for name, content in files.items())

        found.control(all(checked()) and cached(), f"{kind}: sound files read as they were written")
        # This empties the file system's journal, so that the bytes are in their last place.
        for step in ("--freeze", "--unfreeze"):
            subprocess.run(["fsfreeze", step, folder], check=True)
        for content in files.values():
            flip(image, content[MARK_BYTES // 2 :][:MARK_BYTES])
        found.control(cached(), f"{kind}: the page cache hides the damage")
        sound = checked()
        found.expect(not any(sound), f"{kind}: a check sees it", dict(zip(files, sound, strict=True)))
        if kind in DIRECT:
            found.expect(cached(), f"{kind}: the page cache keeps its sound copy")
    finally:
        subprocess.run(["umount", folder], check=True)
        image.unlink()


def main() -> None:
    found = Findings()
    with scratch() as work:
        classes = compiled("DeviceRead", work)
        for kind in sys.argv[1:] or ("ext4", "ext4-journal"):
            check_kind(found, kind, work, classes)
    found.finish()


if __name__ == "__main__":
    enter_own_mounts()
    run(main)
