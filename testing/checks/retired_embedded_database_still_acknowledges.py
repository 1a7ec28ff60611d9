#!/usr/bin/env python3
"""A directory that is retired takes no more writes, even if it holds an embedded database.

docs/operating/backup.md says of every restore: "Retire and stop the parent", and `backup` reads a closed embedded
database. operations.md: "No node starts from a retired directory", so "no transaction or date is lost".
The application is started again by mistake after its database was moved to a cluster.
In the control it stays stopped.
"""

import subprocess

from host_support import jar, jdk, scratch
from http_support import Findings, run
from operator_support import new_identity, numbers_in
from varve import cli

APP = """
public class App {
  public static void main(String[] args) {
    try (var db = dev.varve.node.Embedded.open(java.nio.file.Path.of(args[0]))) {
      db.transact("[{:db/ident :doc/n :db/valueType :db.type/long :db/cardinality :db.cardinality/one}]");
      db.transact("[{:doc/n " + args[1] + "}]");
      System.out.println("acknowledged");
    }
  }
}
"""


def main() -> None:
    found = Findings()
    with scratch() as work:
        old = work / "D"
        (work / "App.java").write_text(APP)

        def saves(n: int) -> bool:
            line = [jdk() / "bin/java", "-Xmx600m", "-cp", jar(), work / "App.java", old, str(n)]
            return "acknowledged" in subprocess.run(line, capture_output=True, text=True).stdout

        found.control(saves(1), "the application saves 1")
        (old / "retired").touch()
        cli("backup", "--dir", old, "--to", work / "B")
        done = cli("restore", "--from", work / "B", "--dir", work / "D2", "--storage", 1, "--port", 0)
        late = saves(2)
        has = numbers_in(work / "D2", new_identity(done))
        found.control(1 in has, "the cluster has what was saved before the move", has)
        found.expect(not late or 2 in has, "no acknowledged write is missing", f"2 was acknowledged; it has {has}")
    found.finish()


if __name__ == "__main__":
    run(main)
