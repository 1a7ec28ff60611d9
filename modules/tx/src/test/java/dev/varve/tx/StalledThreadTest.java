package dev.varve.tx;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.IdRanges;
import dev.varve.runtime.Host;
import dev.varve.tx.protocol.EncodedRequest;
import dev.varve.tx.rules.Plan;
import dev.varve.tx.rules.Stamp;
import dev.varve.tx.rules.TxRules;
import java.lang.reflect.Proxy;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** A resend hears the verdict on a slow plan, however old, so a stall must not make a plan slow. */
class StalledThreadTest {
  private final Ledger ledger = new Ledger(Ledger.CLAIMS, "{:claim/number \"C-1\" :claim/code 1}");

  @Test
  void aPlainSwapIsNeverSlow() {
    String request = "[:db/cas 1048576 :claim/code 1 2]";
    AtomicLong seconds = new AtomicLong();
    Host stalling =
        (Host)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Host.class},
                (_, method, arguments) ->
                    method.getName().equals("nowNs")
                        ? seconds.incrementAndGet() * 1_000_000_000
                        : method.invoke(ledger.host, arguments));
    TxRules rules = new TxRules(null, IdRanges.ALL, stalling, _ -> {});
    Plan rehearsed = rules.plan(ledger.db(), EncodedRequest.of(Ledger.request(request)));
    Plan applied = rules.plan(ledger.db(), EncodedRequest.of(Ledger.request(request)));

    rules.rehearse(ledger.db(), rehearsed, ledger.recent, ledger.author, true);
    Stamp stamp = new Stamp(ledger.author, ledger.position, Ledger.NOW_MICROS);
    rules.apply(ledger.db(), applied, stamp, ledger.recent);

    assertThat(rehearsed.wasSlow()).isFalse();
    assertThat(applied.wasSlow()).isFalse();
  }
}
