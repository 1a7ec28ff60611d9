#!/usr/bin/env python3
"""A move that is tried a second time has every acknowledged write, or says that it has not.

docs/operating/operations.md, "Moving to a larger cluster": "No transaction is lost".
The first try's `restore` is stopped with Ctrl-C, and the operator starts the old cluster again, which takes more
writes. The manual's four commands are then run again. They may refuse, but must not all succeed and leave writes out.
The control is the same, but its first try ends before `restore`.
"""

import signal
import subprocess
from pathlib import Path

from host_support import scratch
from http_support import Findings, run, seconds_until, write
from operator_support import SCHEMA, new_identity, numbers_in, running, save
from storage_support import note, said
from varve import cli


def move_twice(files: Path, interrupted: bool, findings: Findings) -> set[int]:
    """Returns the acknowledged writes that a successful move left out."""
    old, backup, new = files / "D", files / "B", files / "D2"
    restore = ["restore", "--from", backup, "--dir", new, "--storage", 3, "--credentials-from", old, "--port", 0]
    try:
        with running(old, "--port", 0, "--storage", 1) as peer:
            write(peer, SCHEMA)
            saved = save(peer, range(10))
        cli("backup", "--dir", old, "--to", backup)
        if interrupted:
            with subprocess.Popen(
                ["bin/varve", *map(str, restore)], stdout=subprocess.PIPE, stderr=subprocess.PIPE
            ) as first:
                seconds_until((new / "cluster.json").exists, 60, 0.01)
                first.send_signal(signal.SIGINT)
                first.communicate()
            findings.control(first.returncode != 0, "the first restore was interrupted", first.returncode)

        with running(old) as peer:
            saved |= save(peer, range(10, 30))
        findings.control(len(saved) == 30, "the old cluster acknowledged 30 writes", saved)
        note(said(cli("backup", "--dir", old, "--to", backup)))
        second = cli(*restore, check=False)
        note(f"exit {second.returncode}: {' '.join((second.stdout + second.stderr).split())}")
        if second.returncode:
            findings.control(interrupted, "a plain move succeeds", said(second))
            return set()
        return saved - numbers_in(new, new_identity(second))
    finally:
        cli("down", "--dir", new, check=False)


def main() -> None:
    findings = Findings()
    with scratch() as files:
        lost = move_twice(files / "control", False, findings)
        findings.control(not lost, "with no earlier restore, the move has every write", sorted(lost))
        lost = move_twice(files / "trigger", True, findings)
        findings.expect(not lost, "after an interrupted try, the move has every write or is refused", sorted(lost))
    findings.finish(f"{len(lost)} of 30 acknowledged writes lost")


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.default_int_handler)  # A shell's background job would pass on its deafness.
    run(main)
