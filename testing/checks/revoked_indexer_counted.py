#!/usr/bin/env python3
"""From a copy of the directory, `can-lose` does not count an indexer whose credentials are revoked.

The operator keeps a safe copy of the directory, which does not know of later revocations. The answer
for the only indexer that works must be no there too. The control is the answer in the original.
"""

import shutil
import tempfile
import time
from pathlib import Path

from http_support import Findings, run, seconds_until
from storage_support import said
from varve import cli, cluster


def main() -> None:
    findings = Findings()
    with cluster("--storage", 1, "--peers", 1, "--transactors", 1) as running, tempfile.TemporaryDirectory() as other:
        copy = Path(other)
        shutil.copy(running.folder / "cluster.json", copy)
        shutil.copytree(running.folder / "credentials", copy / "credentials")

        def ask(folder: Path):
            return cli("can-lose", "indexer-1", "--dir", folder, check=False)

        findings.control(ask(copy).returncode == 0, "with a sound standby, the copy says yes")
        cli("credentials", "indexer-2", "--revoke", "--dir", running.folder)
        time.sleep(2)
        answer = ask(running.folder)
        findings.control(answer.returncode == 1, "after the revocation, the original says no", said(answer))
        seconds_until(lambda: ask(copy).returncode == 1, 20, 3)
        answer = ask(copy)
        findings.expect(answer.returncode == 1, "so does the copy", said(answer))
    findings.finish(f"can-lose exits with {answer.returncode} in the copy")


if __name__ == "__main__":
    run(main)
