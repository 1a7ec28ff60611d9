#!/usr/bin/env python3
"""A restore beside the old folders keeps their revocations, also when it is given the --as-of that it asks for.

docs/operating/disaster-recovery.md: "Whatever was revoked in OLD or in the backup stays revoked".
A copy of the directory revokes a token after the backup. The trigger is one write after the backup, for
which `restore` demands --as-of. The control has no such write.
"""

from pathlib import Path

from backup_support import copy_operators_files
from host_support import scratch
from http_support import Findings, get, run
from operator_support import new_identity, running
from varve import Peer, attribute, cli


def answer_after_restore(files: Path, writes_on: bool) -> str:
    old, copy, backup, new = (files / name for name in ("old", "copy", "backup", "new"))
    copy.mkdir(parents=True)
    with running(old, "--port", 0, "--storage", 1) as peer:
        copy_operators_files(old, copy)
        token = cli("token", "add", "leaked", "--role", "read", "--dir", old).stdout.strip()
        t = peer.ok("transact", data=[attribute("claim/number", "long")])["t"]
        cli("backup", "--dir", old, "--to", backup)
        cli("token", "revoke", "leaked", "--dir", copy)
        if writes_on:
            peer.ok("transact", data=[{"claim/number": 1}])
    restore = ["restore", "--from", backup, "--dir", new, "--credentials-from", old, "--port", 0, "--storage", 1]
    done = cli(*restore, check=False)
    if done.returncode and f"--as-of {t}" in done.stderr:
        done = cli(*restore, "--as-of", t)
    with running(new) as peer:
        holder = Peer(f"http://{peer.connection.host}:{peer.connection.port}", token)
        return str(get(holder, "schema", db=new_identity(done)))[:80]


def main() -> None:
    findings = Findings()
    with scratch() as files:
        seen = answer_after_restore(files / "control", False)
        findings.control(seen.startswith("401"), "with no later write, the token stays revoked", seen)
        seen = answer_after_restore(files / "trigger", True)
        findings.expect(seen.startswith("401"), "after the advised --as-of, the token stays revoked", seen)
    findings.finish()


if __name__ == "__main__":
    run(main)
