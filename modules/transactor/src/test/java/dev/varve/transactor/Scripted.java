package dev.varve.transactor;

import dev.varve.db.Db;
import dev.varve.tx.AttributePredicate;
import dev.varve.tx.EntityPredicate;
import dev.varve.tx.TxFunction;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;

/** A function that does what a test has registered under its first argument. */
public final class Scripted implements TxFunction {
  private static final Map<Object, Function<Db, List<?>>> SCRIPTS = new ConcurrentHashMap<>();

  /** Returns an operation that runs some code. */
  public static String call(Function<Db, List<?>> code) {
    String id = UUID.randomUUID().toString();
    SCRIPTS.put(id, code);
    return "[:test/scripted \"" + id + "\"]";
  }

  /** The predicate of the specs that {@link #spec} makes. */
  public static final class Spec implements EntityPredicate {
    private static volatile BiPredicate<Db, Long> code;

    @Override
    public String name() {
      return "test/scriptedSpec";
    }

    @Override
    public boolean test(Db after, long e) {
      return code.test(after, e);
    }
  }

  /** An attribute predicate that does what was last given to {@link #check}. */
  public static final class Check implements AttributePredicate {
    private static volatile Predicate<Object> code;

    @Override
    public String name() {
      return "test/scriptedCheck";
    }

    @Override
    public boolean test(Object value) {
      return code.test(value);
    }
  }

  static void check(Predicate<Object> code) {
    Check.code = code;
  }

  /** Saves a spec that runs some code, in the place of any earlier one, and returns its ident. */
  static String spec(Rig rig, BiPredicate<Db, Long> code) {
    Spec.code = code;
    rig.a.commitAsAdmin("spec", "{:db/ident :test/spec :db.entity/preds test/scriptedSpec}");
    return ":test/spec";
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
