#!/usr/bin/env python3
"""After a restore beside the old folders, `credentials NAME --revoke` shuts out what a copy had issued under NAME.

docs/internals/access.md: a certificate is revoked "together with ... any that another copy of the directory has issued
in its place".
The trigger is that the copy replaces the certificate after the backup. The control does so before it.
"""

from pathlib import Path

from backup_support import copy_operators_files
from host_support import jar, java, scratch
from http_support import Findings, run
from operator_support import new_identity, running
from varve import attribute, cli

READER = """
import java.nio.file.Path;
public class Reader {
  public static void main(String[] a) {
    var config = dev.varve.peer.PeerConfig.defaults().withDatabase(java.util.UUID.fromString(a[2]));
    try (var varve = dev.varve.peer.Varve.connect(Path.of(a[0]), Path.of(a[1]), config)) {
      System.out.println("read " + varve.db().query("[:find ?n . :where [_ :claim/number ?n]]"));
    } catch (dev.varve.model.VarveException e) {
      System.out.println("refused " + e.code());
    }
    System.exit(0);
  }
}
"""


def reads(files: Path, is_late: bool) -> tuple[str, str]:
    """Gives what the copy's certificate reads in the new cluster, before and after it is revoked there."""
    old, copy, backup, new = (files / name for name in ("old", "copy", "backup", "new"))
    copy.mkdir(parents=True)
    (files / "Reader.java").write_text(READER)
    with running(old, "--port", 0, "--storage", 1) as peer:
        cli("credentials", "app", "--dir", old)
        copy_operators_files(old, copy)
        peer.ok("transact", data=[attribute("claim/number", "long")])
        peer.ok("transact", data=[{"claim/number": 17}])
        steps = [("credentials", "app", "--replace", "--dir", copy), ("backup", "--dir", old, "--to", backup)]
        for step in reversed(steps) if is_late else steps:
            cli(*step)
    done = cli("restore", "--from", backup, "--dir", new, "--credentials-from", old, "--port", 0, "--storage", 1)
    words = [new / "cluster.json", copy / "credentials/app.pem", new_identity(done)]
    with running(new):
        before = java(str(jar()), str(files / "Reader.java"), *words, timeout_s=90)[1][-1]
        print(cli("credentials", "app", "--revoke", "--dir", new).stdout.strip())
        return before, java(str(jar()), str(files / "Reader.java"), *words, timeout_s=90)[1][-1]


def main() -> None:
    findings = Findings()
    with scratch() as files:
        before, after = reads(files / "trigger", True)
        findings.expect(after.startswith("refused"), "one that was issued after the backup is shut out", after)
        before, after = reads(files / "control", False)
        holds = before == "read 17" and after.startswith("refused")
        findings.control(holds, "one that was issued before the backup reads until it is revoked", (before, after))
    findings.finish()


if __name__ == "__main__":
    run(main)
