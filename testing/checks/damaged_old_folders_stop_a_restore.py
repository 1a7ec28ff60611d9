#!/usr/bin/env python3
"""A sound backup is restored with the old credentials, whatever the disaster did to the old cluster's folders.

docs/operating/disaster-recovery.md: "For a cluster on one machine, leave out `init` and give `--credentials-from OLD`
to `restore`". Only "whole storage folders that hold more than the backup" are said to need `--as-of`.
The backup has everything. In the control the old folders are gone, and in the trigger their segments are.
"""

import shutil

from host_support import scratch
from http_support import Findings, await_indexing, run, write
from operator_support import SCHEMA, running, save
from storage_support import said
from varve import Cluster, cli


def main() -> None:
    found = Findings()
    with scratch() as work:
        old, backup = work / "D", work / "B"
        with running(old, "--port", 0, "--storage", 1, "--index-after", 5) as peer:
            write(peer, SCHEMA)
            save(peer, range(30))
            await_indexing(Cluster(old), 15)
        cli("backup", "--dir", old, "--to", backup)

        def restore(name):
            flags = ("--credentials-from", old, "--storage", 1, "--port", 0)
            return cli("restore", "--from", backup, "--dir", work / name, *flags, check=False)

        segments = [file for file in (old / "storage-1/segments").rglob("*") if file.is_file()]
        found.control(bool(segments), "the old cluster has segments")
        for file in segments:
            file.write_bytes(bytes(file.stat().st_size))
        done = restore("zeroed")
        found.expect(done.returncode == 0, "restored beside segments that are zeroed", said(done))
        shutil.rmtree(old / "storage-1/segments")
        done = restore("deleted")
        found.expect(done.returncode == 0, "restored beside a folder that has lost its segments", said(done))
        shutil.rmtree(old / "storage-1")
        done = restore("control")
        found.control(done.returncode == 0, "restored with the old folder gone", said(done))
    found.finish()


if __name__ == "__main__":
    run(main)
