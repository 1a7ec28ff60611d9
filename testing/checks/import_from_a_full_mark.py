#!/usr/bin/env python3
"""Once importAll has returned, db() includes its transactions, also if it went on from a mark that covers them all."""

from host_support import jar, java, scratch
from http_support import Findings, run, write
from varve import attribute, cluster

PROGRAM = r"""
import dev.varve.api.*;
import dev.varve.model.*;
import dev.varve.peer.Varve;
import java.nio.file.Path;
import java.util.*;

public class Cases {
  static void signal(String name, String pid) throws Exception {
    new ProcessBuilder("bash", "-c", "kill -" + name + " " + pid).start().waitFor();
  }

  public static void main(String[] args) throws Exception {
    try (Connection first = Varve.connect(Path.of(args[0])); Connection second = Varve.connect(Path.of(args[0]))) {
      for (int i = 0; i < 6; i++) {
        String id = "C-" + i;
        List<ImportItem> items = List.of(() -> TxRequest.of(List.of(Map.of("claim/number", id))));
        second.db(Basis.NEWEST.synced().within(java.time.Duration.ofSeconds(30)));
        signal("STOP", args[1]);
        try {
          Import.Progress done = first.importAll(Import.of(id, items.iterator()));
          Import again = Import.of(id, items.iterator());
          second.importAll(i % 2 == 0 ? again : again.from(done.saved()));
          String seen;
          try {
            seen = second.db().t() >= done.t() ? "included" : "missing";
          } catch (VarveException e) {
            seen = "refused";
          }
          System.out.println((i % 2 == 0 ? "plain: " : "mark: ") + seen);
        } finally {
          signal("CONT", args[1]);
        }
        Thread.sleep(4000);
      }
    }
  }
}
"""


def main() -> None:
    findings = Findings()
    with scratch() as folder, cluster("--storage", 1, "--transactors", 1, "--peers", 1) as nodes:
        write(nodes.peers()[0], [attribute("claim/number", "string")])
        (folder / "Cases.java").write_text(PROGRAM)
        relay, flags = nodes.nodes("relay")[0]["pid"], ("-Xmx1g", "-XX:TieredStopAtLevel=1")
        ended, said = java(str(jar()), str(folder / "Cases.java"), nodes.folder, relay, flags=flags, timeout_s=180)
    findings.control(ended, "the program ends", said[-1])
    findings.control("plain: included" in said and "plain: missing" not in said, "with no mark, db() has it", said)
    findings.expect("mark: missing" not in said, "with a mark, db() has it or is refused", said)
    findings.finish()


if __name__ == "__main__":
    run(main)
