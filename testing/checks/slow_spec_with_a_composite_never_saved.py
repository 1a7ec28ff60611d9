#!/usr/bin/env python3
"""A new claim with its first payment and a spec of 100 ms is saved while another client writes, as in 0.7.0.

The payment has a composite key of its claim and a number. The spec reads a fund that the other client changes.
In the control nobody else writes.
"""

import os
import subprocess

from host_support import jar, jdk, scratch
from http_support import Findings, run
from small_support import saved, small
from varve import attribute
from writes_support import Other, timed

SOURCE = """
import dev.varve.db.Db;
import dev.varve.tx.EntityPredicate;
import java.util.List;

public final class Specs {
  static boolean slowly(boolean verdict) {
    try {
      Thread.sleep(100);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
    return verdict;
  }

  public static final class Dated implements EntityPredicate {
    public String name() { return "t/dated"; }
    public boolean test(Db after, long e) { return slowly(after.t() > 0); }
  }

  public static final class Funded implements EntityPredicate {
    public String name() { return "t/funded"; }
    public boolean test(Db after, long e) {
      long fund = after.resolve(List.of("name", "fund"));
      return slowly(!after.facts(fund, after.attribute("amount").id()).isEmpty());
    }
  }
}
"""


def main() -> None:
    findings = Findings()
    with scratch() as folder:
        (folder / "Specs.java").write_text(SOURCE)
        subprocess.run([jdk() / "bin/javac", "-proc:none", "-cp", jar(), folder / "Specs.java"], check=True)
        (folder / "META-INF/services").mkdir(parents=True)
        (folder / "META-INF/services/dev.varve.tx.EntityPredicate").write_text("Specs$Dated\nSpecs$Funded\n")
        os.environ["VARVE_CLASSPATH"] = str(folder)
        with small() as (_, peer):
            saved(peer, [
                attribute("name", "string", unique="identity"), attribute("amount", "long"),
                attribute("payment/claim", "ref"), attribute("payment/sequence", "long"),
                attribute("payment/id", "tuple", tupleAttrs=["payment/claim", "payment/sequence"], unique="identity"),
                {"db/ident": "s/dated", "db.entity/preds": "t/dated"},
                {"db/ident": "s/funded", "db.entity/preds": "t/funded"},
            ])  # fmt: skip
            saved(peer, [{"name": "fund", "amount": 0}])
            for spec, busy in (("s/funded", "fund"),):
                data = [{"db/id": "c", "amount": 1, "db/ensure": spec}, {"payment/claim": "c", "payment/sequence": 1}]
                reply, _ = timed(peer, data)
                findings.control(reply.status == 200, f"{spec} is saved while nobody else writes", reply)
                with Other(peer, lambda n, busy=busy: [{"name": busy, "amount": n + 1}]):
                    reply, seconds = timed(peer, data)
                findings.expect(reply.status == 200, f"{spec} is saved as {busy} changes", f"{reply}; {seconds:.1f} s")
    findings.finish()


if __name__ == "__main__":
    run(main)
