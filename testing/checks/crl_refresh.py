#!/usr/bin/env python3
"""The manual's command that refreshes a client's revocation list outlasts a passing fault."""

import re
import shutil
import subprocess
from pathlib import Path

from host_support import Deployment, enter_own_network, eventually, scratch
from http_support import Findings, run
from varve import cli

PEER = "10.9.0.1"  # Off loopback, a node speaks HTTPS. The address exists only in this namespace.
OTHERS = [f"--{role}=127.0.0.1" for role in ("storage", "transactors", "indexers")]


def main() -> None:
    enter_own_network()
    subprocess.run(["ip", "address", "add", f"{PEER}/32", "dev", "lo"], check=True)
    manual = Path("docs/operating/security.md").read_text()
    command = re.search(r"^curl .*/authority\.crl.*$", manual, re.MULTILINE)[0].replace("p1:", f"{PEER}:")
    print(command)
    findings = Findings()
    with scratch() as files, Deployment(files / "D") as nodes:
        cli("init", "--dir", nodes.folder, f"--peers={PEER}", *OTHERS)

        def client(name: str) -> Path:
            (files / name).mkdir()
            for file in ("authority.crt", "authority.crl"):
                shutil.copy(nodes.folder / "credentials" / file, files / name)
            return files / name

        def refresh(folder: Path) -> subprocess.CompletedProcess[str]:
            line = ["env", "no_proxy=*", "sh", "-c", command]
            return subprocess.run(line, cwd=folder, capture_output=True, text=True, timeout=60)

        def works(folder: Path) -> bool:
            return refresh(folder).returncode == 0 and "BEGIN X509 CRL" in (folder / "authority.crl").read_text()

        nodes.start("storage-1", "transactor-1", "indexer-1", "peer-1")
        nodes.command("create")
        count = iter(range(1000))

        def fresh_works():
            return works(client(f"fresh-{next(count)}"))

        findings.control(eventually(fresh_works, 60), "a client refreshes its list")
        unlucky, spared = client("unlucky"), client("spared")
        nodes.kill("storage-1")
        print("While the peer reaches no log member, the command exits with", refresh(unlucky).returncode)
        nodes.start("storage-1")
        findings.control(eventually(fresh_works, 60), "the cluster recovers")
        findings.control(works(spared), "a client that did not ask during the fault goes on")
        findings.expect(
            eventually(lambda: works(unlucky), 5),
            "a client that asked during the fault goes on",
            f"{refresh(unlucky).stderr.strip().splitlines()[-1:]}; its list is {(unlucky / 'authority.crl').read_text()}",
        )
    findings.finish()


if __name__ == "__main__":
    run(main)
