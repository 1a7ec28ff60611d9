#!/usr/bin/env python3
"""The manual's "guarded payment that is safe to repeat" (docs/guide/java.md) can be called "again after any error".
A repeat of a payment that is saved returns true, soon. That holds on a user's view too, which docs/operating/rights.md
tells an application to take for each user, under that page's own policy.

The check compiles the manual's own text of `pay`. The control makes the same calls on the plain connection."""

import re
from pathlib import Path

from host_support import scratch
from http_support import Findings, run
from payment_support import application, compiled
from rights_support import POLICY, SCHEMA, enable_rights, saved, set_policy
from varve import attribute, cluster

PROGRAM = """
import dev.varve.api.*;
import dev.varve.model.*;
import dev.varve.model.ConflictException.Reason;
import java.math.BigDecimal;
import java.util.*;
import java.util.concurrent.*;

public class Pay {
%s
  public static void main(String[] args) {
    Connection whole = dev.varve.peer.Varve.connect(java.nio.file.Path.of(args[0]));
    Connection ann = whole.as(Viewer.of("ann", "adjusters", "north"));
    ExecutorService pool = Executors.newCachedThreadPool();
    for (Scanner in = new Scanner(System.in); in.hasNext(); ) {
      Connection on = in.next().equals("view") ? ann : whole;
      String key = in.next(), number = in.next(), amount = in.next();
      Future<Boolean> call = pool.submit(() -> pay(on, key, number, new BigDecimal(amount)));
      try {
        System.out.println("> " + call.get(20, TimeUnit.SECONDS));
      } catch (TimeoutException e) {
        call.cancel(true);
        System.out.println("> still running after 20 s");
      } catch (Exception e) {
        System.out.println("> " + e);
      }
    }
  }
}
"""


def check() -> None:
    found = Findings()
    blocks = re.findall(r"```java\n(.*?)```", Path("docs/guide/java.md").read_text(), re.S)
    with scratch() as folder, cluster("--peers", 1, "--transactors", 1, "--storage", 1) as running:
        (folder / "Pay.java").write_text(PROGRAM % next(block for block in blocks if " pay(" in block))
        class_path = compiled(folder / "Pay.java", folder)
        admin = running.peers()[0]
        saved(admin, [*SCHEMA, attribute("claim/paid", "bigdec"), attribute("claim/limit", "bigdec")])
        enable_rights(running)
        set_policy(admin, POLICY)
        with application(class_path, "Pay", running.folder) as app:
            for judge, on in ((found.control, "whole"), (found.expect, "view")):
                for amount in ("600.00", "100.00"):
                    number = f"{on}-{amount}"
                    figures = {"claim/paid": "0.00", "claim/limit": "1000.00"}
                    saved(admin, [{"claim/number": number, "claim/region": "north", **figures}])
                    app.tell(f"{on} pay-{number} {number} {amount}")
                    first = app.hear()
                    found.control(first == "true", f"{on}: a payment of {amount} of 1000.00 is saved", first)
                    app.tell(f"{on} pay-{number} {number} {amount}")
                    again = app.hear()
                    judge(again == "true", f"{on}: its repeat says that it is paid", again)
                    paid = admin.ok("pull", entity=["claim/number", number], pattern=["claim/paid"], sync=True)
                    found.control(paid["result"] == {"claim/paid": amount}, f"{on}: it is saved once", paid)
    found.finish()


if __name__ == "__main__":
    run(check)
