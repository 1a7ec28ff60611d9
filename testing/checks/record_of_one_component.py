#!/usr/bin/env python3
"""A record of one component, read from a query whose one column is a pull, gets that pull's values or is refused."""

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

  record Payment(Long cents) {}
  record Claim(List<Payment> payments) {}
  record Region(String name) {}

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
      String own = Records.pattern(Claim.class, db.schema());
      String claims = " :in $ p :where [?c :claim/number]]";
      String regions = " :where [?r :region/name]]";
      say("claims as a collection", () -> db.query(Claim.class, "[:find [(pull ?c p) ...]" + claims, own));
      say("claims as rows", () -> db.query(Claim.class, "[:find (pull ?c p)" + claims, own));
      say("regions as a collection", () -> db.query(Region.class, "[:find [(pull ?r [*]) ...]" + regions));
      say("regions as rows", () -> db.query(Region.class, "[:find (pull ?r [*])" + regions));
    }
  }
}
'''
CONTROLS = {
    "claims as a collection": ("[Claim[payments=[Payment[cents=500], Payment[cents=700]]]]",),
    "regions as a collection": ("[Region[name=North East]]",),
}
CASES = {
    "claims as rows": ("[Claim[payments=[Payment[cents=500], Payment[cents=700]]]]", "refused"),
    "regions as rows": ("[Region[name=North East]]", "refused"),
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
