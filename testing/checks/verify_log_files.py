#!/usr/bin/env python3
"""`varve verify` fails a stopped cluster whose members' log files were cut short or rewritten."""

import hashlib
import struct
from pathlib import Path

from http_support import Findings, add_token, run
from varve import attribute, cli, cluster

HEADER = struct.Struct(">4siiqII")  # As in JournalFormat.


def crc32c(data: bytes) -> int:
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return crc ^ 0xFFFFFFFF


def rewrite(file: Path, old: bytes, new: bytes) -> int:
    """Replaces some bytes in a log file, computes the checksums again, and counts the entries changed."""
    content, at, changed = bytearray(file.read_bytes()), 0, 0
    while at + HEADER.size <= len(content):
        magic, length, synced, states, _, _ = HEADER.unpack_from(content, at)
        body = slice(at + HEADER.size, at + HEADER.size + length)
        if old in content[body]:
            content[body] = content[body].replace(old, new)
            head = HEADER.pack(magic, length, synced, states, crc32c(content[body]), 0)[:-4]
            salted = struct.pack(">qi", int(file.name), at) + head
            content[at : body.start] = head + struct.pack(">I", crc32c(salted))
            changed += 1
        at = body.stop
    file.write_bytes(content)
    return changed


def digest(token: str) -> str:
    return hashlib.sha256(token.encode()).hexdigest()


def main() -> None:
    findings = Findings()
    with cluster("--transactors", 1, "--peers", 1) as running:
        peer, kept = running.peers()[0], running.folder / "kept.checkpoint"
        peer.ok("transact", data=[attribute("note/body", "string")])
        for number in range(200):
            peer.ok("transact", data=[{"note/body": f"note {number}"}])
        token = add_token(running, "intake", "write")
        kept.write_text(cli("checkpoint", "--dir", running.folder).stdout)
        cli("down", "--dir", running.folder)

        def verify() -> tuple[int, str]:
            done = cli("verify", "--dir", running.folder, "--checkpoint", kept, check=False)
            return done.returncode, done.stdout

        findings.control(verify()[0] == 0, "the untouched cluster is sound")
        files = {file: file.read_bytes() for n in (1, 2) for file in (running.folder / f"storage-{n}/log").iterdir()}
        for file in files:
            file.unlink()
        findings.control(verify()[0] != 0, "it is not, with the log files of two members deleted")
        for what, share in (("cut to a tenth", 0.1), ("emptied", 0)):
            for file, content in files.items():
                file.write_bytes(content[: int(len(content) * share)])
            status, said = verify()
            findings.expect(status != 0, f"it is not, with those files {what}", said)

        for file, content in files.items():
            file.write_bytes(content)
        findings.control(verify()[0] == 0, "it is sound again with the files put back")
        real, forged = f"intake write {digest(token)}", f"intake admin {digest('another secret')}"
        changed = sum(
            rewrite(file, real.encode(), forged.encode()) for file in (running.folder / "storage-1/log").iterdir()
        )
        findings.control(changed > 0, "storage-1 now lists an admin token that the others do not")
        status, said = verify()
        findings.expect(status != 0, "it is not sound with that one member rewritten", said)
    findings.finish()


if __name__ == "__main__":
    run(main)
