package dev.varve.transactor;

import dev.varve.db.Db;
import dev.varve.runtime.Host;
import dev.varve.tx.TxFunction;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** Adds one to a claim's count, and blocks for some milliseconds, or 100. */
public final class SlowIncrement implements TxFunction {
  /** The host on which to wait, by the claim's number. */
  static final Map<Object, Host> HOSTS = new ConcurrentHashMap<>();

  @Override
  public String name() {
    return "test/slowIncrement";
  }

  @Override
  public List<?> apply(Db before, List<?> arguments) {
    Host host = Objects.requireNonNull(HOSTS.get(arguments.getFirst()));
    host.await(host.delay(Duration.ofMillis(arguments.size() > 1 ? (Long) arguments.get(1) : 100)));
    long claim = before.resolve(List.of("claim/number", arguments.getFirst()));
    long count = (Long) before.facts(claim, before.attribute("claim/count").id()).getFirst().v();
    return List.of(List.of("db/add", claim, "claim/count", count + 1));
  }
}
