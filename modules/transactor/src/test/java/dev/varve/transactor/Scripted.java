package dev.varve.transactor;

import dev.varve.db.Db;
import dev.varve.tx.TxFunction;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** A function that does what a test has registered under its first argument. */
public final class Scripted implements TxFunction {
  private static final Map<Object, Function<Db, List<?>>> SCRIPTS = new ConcurrentHashMap<>();

  /** Returns an operation that runs some code. */
  public static String call(Function<Db, List<?>> code) {
    String id = UUID.randomUUID().toString();
    SCRIPTS.put(id, code);
    return "[:test/scripted \"" + id + "\"]";
  }

  /** Returns the count of the claim C. */
  public static long count(Db db) {
    long claim = db.resolve(List.of("claim/number", "C"));
    return (Long) db.facts(claim, db.attribute("claim/count").id()).getFirst().v();
  }

  @Override
  public String name() {
    return "test/scripted";
  }

  @Override
  public List<?> apply(Db before, List<?> arguments) {
    return SCRIPTS.get(arguments.getFirst()).apply(before);
  }
}
