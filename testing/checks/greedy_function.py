#!/usr/bin/env python3
"""A function that takes more memory than the heap has costs only its own transaction.

The control is the same function with a small size."""

import os
import subprocess

from host_support import jar, jdk, scratch
from http_support import Findings, casualties, post, run
from varve import cluster

SOURCE = """
import dev.varve.db.Db;
import java.util.List;

public final class Table implements dev.varve.tx.TxFunction {
  public String name() {
    return "claim/table";
  }

  public List<?> apply(Db before, List<?> arguments) {
    long[] table = new long[((Long) arguments.getFirst()).intValue()];
    return List.of(List.of("db/add", "db/tx", "db/doc", "rows: " + table.length));
  }
}
"""


def check() -> None:
    found = Findings()
    with scratch() as folder:
        (folder / "Table.java").write_text(SOURCE)
        subprocess.run([jdk() / "bin/javac", "-proc:none", "-cp", jar(), folder / "Table.java"], check=True)
        (folder / "META-INF/services").mkdir(parents=True)
        (folder / "META-INF/services/dev.varve.tx.TxFunction").write_text("Table\n")
        os.environ["VARVE_CLASSPATH"] = str(folder)
        with cluster("--storage", 1, "--transactors", 2, "--peers", 1) as running:
            peer = running.peers()[0]
            reply = post(peer, "transact", data=[["claim/table", 1000]], timeoutMs=30_000)
            found.control(reply.status == 200, "a small table is saved", reply)
            print(f"       {post(peer, 'transact', data=[['claim/table', 2_000_000_000]], timeoutMs=10_000)}")
            lost = casualties(running)
            found.expect(not lost, "every node outlives a table of 16 GB", lost)
    found.finish(f"{len(lost)} nodes exited")


if __name__ == "__main__":
    run(check)
