#!/usr/bin/env python3
"""A record that is read from a pull of [*] does not say null or none for the values of an entity that the pull did not follow."""

from host_support import jar, java, scratch
from http_support import Findings, run

PROGRAM = r'''
import dev.varve.api.*;
import dev.varve.model.*;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

public class Cases {
  static void say(String name, Callable<Object> work) throws Exception {
    try {
      System.out.println(name + ": " + work.call());
    } catch (VarveException e) {
      System.out.println(name + ": " + (e.code() == ErrorCode.INVALID ? "refused" : e.code()));
    }
  }

  record Party(String name, List<Long> debts) {}
  record Claim(String number, List<Party> parties) {}

  public static void main(String[] args) throws Exception {
    try (Connection c = dev.varve.node.Embedded.open(Path.of(args[0]))) {
      c.transact("""
          [{:db/ident :claim/number :db/valueType :string :db/cardinality :one :db/unique :identity}
           {:db/ident :claim/payments :db/valueType :ref :db/cardinality :many :db/isComponent true}
           {:db/ident :claim/parties :db/valueType :ref :db/cardinality :many}
           {:db/ident :payment/cents :db/valueType :long :db/cardinality :one}
           {:db/ident :party/name :db/valueType :string :db/cardinality :one}
           {:db/ident :party/debts :db/valueType :long :db/cardinality :many}
           {:db/ident :region/name :db/valueType :string :db/cardinality :one}]""");
      c.transact("""
          [{:claim/number "C-1" :claim/payments [{:payment/cents 500} {:payment/cents 700}]
            :claim/parties [{:db/id "p" :party/name "Ann" :party/debts [900]}]}
           {:db/ident :region/ne :region/name "North East"}]""");
      Database db = c.db();
      Object claim = List.of("claim/number", "C-1");
      String query = "[:find [(pull ?c %s) ...] :where [?c :claim/number]]";
      say("its own pattern", () -> List.of(db.pull(Claim.class, claim)));
      say("a followed ref", () -> db.query(Claim.class, query.formatted("[* {:claim/parties [*]}]")));
      say("a query of [*]", () -> db.query(Claim.class, query.formatted("[*]")));
      say("a pull of [*]", () -> List.of(Records.read(Claim.class, db.pull("[*]", claim), db.schema(), db.schema())));
    }
  }
}
'''
CONTROLS = {
    "its own pattern": ("[Claim[number=C-1, parties=[Party[name=Ann, debts=[900]]]]]",),
    "a followed ref": ("[Claim[number=C-1, parties=[Party[name=Ann, debts=[900]]]]]",),
}
CASES = {
    "a query of [*]": ("[Claim[number=C-1, parties=[Party[name=Ann, debts=[900]]]]]", "refused"),
    "a pull of [*]": ("[Claim[number=C-1, parties=[Party[name=Ann, debts=[900]]]]]", "refused"),
}


def main() -> None:
    findings = Findings()
    with scratch() as folder:
        (folder / "Cases.java").write_text(PROGRAM)
        flags = ("-Xmx1g", "-XX:TieredStopAtLevel=1")
        ended, said = java(str(jar()), str(folder / "Cases.java"), folder / "db", flags=flags, timeout_s=180)
    seen = dict(line.split(": ", 1) for line in said if ": " in line)
    findings.control(ended, "the program ends", said[-1])
    for name, right in CONTROLS.items():
        findings.control(seen.get(name) in right, f"{name} is {right[0]}", seen.get(name))
    for name, right in CASES.items():
        findings.expect(seen.get(name) in right, f"{name} is {' or '.join(right)}", seen.get(name))
    findings.finish()


if __name__ == "__main__":
    run(main)
