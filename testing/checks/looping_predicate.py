#!/usr/bin/env python3
"""A predicate that never returns costs only its own transaction, as a function does.

An entity predicate follows a ring of links. Its caller gives up after 2 s. The control runs the same loop in a function."""

import os
import subprocess
import time
from pathlib import Path

from host_support import jar, jdk, scratch
from http_support import Findings, post, run, seconds_until, write
from varve import Peer, attribute, cluster

PATIENCE_S = 10
SOURCE = """
import dev.varve.db.Db;
import dev.varve.model.Datom;
import java.util.List;

public final class Links implements dev.varve.tx.TxFunction, dev.varve.tx.EntityPredicate {
  public String name() {
    return "claim/has-origin";
  }

  public boolean test(Db db, long claim) {
    int reopens = db.attribute("claim/reopens").id();
    for (List<Datom> next; !(next = db.facts(claim, reopens)).isEmpty(); ) {
      claim = (Long) next.getFirst().v();
    }
    return true;
  }

  public List<?> apply(Db before, List<?> arguments) {
    test(before, before.resolve(arguments.getFirst()));
    return List.of();
  }
}
"""


def build(folder: Path) -> Path:
    (folder / "Links.java").write_text(SOURCE)
    classes = folder / "classes"
    subprocess.run([jdk() / "bin/javac", "-proc:none", "-cp", jar(), "-d", classes, folder / "Links.java"], check=True)
    (classes / "META-INF/services").mkdir(parents=True)
    for kind in ("TxFunction", "EntityPredicate"):
        (classes / f"META-INF/services/dev.varve.tx.{kind}").write_text("Links\n")
    return classes


def stall_after(peer: Peer, operation: object) -> float:
    start = time.monotonic()
    print(f"       {post(peer, 'transact', data=[operation], timeoutMs=2000)}")
    seconds_until(lambda: post(peer, "transact", data=[{"claim/note": "x"}], timeoutMs=3000).status == 200, 45)
    return time.monotonic() - start


def check() -> None:
    found = Findings()
    with scratch() as folder:
        os.environ["VARVE_CLASSPATH"] = str(build(folder))
        with cluster("--storage", 1, "--transactors", 2, "--peers", 1) as running:
            peer = running.peers()[0]
            write(peer, [attribute("claim/reopens", "ref"), attribute("claim/note", "string")])
            write(peer, [{"db/ident": "claim/valid", "db.entity/preds": ["claim/has-origin"]}])
            ring = [{"db/id": "a", "claim/reopens": "b"}, {"db/id": "b", "claim/reopens": "a"}]
            claim = write(peer, ring).body["tempids"]["a"]
            reply = write(peer, [{"claim/note": "sound", "db/ensure": ":claim/valid"}])
            found.control(reply.status == 200, "a claim with no ring passes", reply)
            took = stall_after(peer, ["claim/has-origin", claim])
            found.control(took < PATIENCE_S, "writes go on beside a function that loops", took)
            took = stall_after(peer, {"db/id": claim, "db/ensure": ":claim/valid"})
            found.expect(took < PATIENCE_S, "writes go on beside a predicate that loops", f"{took:.0f} s")
    found.finish(f"the next write was saved after {took:.0f} s")


if __name__ == "__main__":
    run(check)
