package dev.varve.tx;

import dev.varve.db.Db;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a call compares, or computes with, an argument that a restore may have lost.
 *
 * <p>Functions are pure, so a call can be run in two other ways: on a {@link Renumbered} database
 * that has skipped the number, and on the real one with a number that was never lost in its place.
 * An amount makes no difference to the first, and what the function does with numbers of its own
 * makes none to the second. Where both change the outcome in the same way, the argument was taken
 * for a transaction or an entity.
 */
final class Trial {
  /** How many of a call's numbers are tried, and as many of its ids. */
  private static final int MOST_TRIED = 16;

  /** No history is so long. */
  private static final long MOST_LOST = 1L << 40;

  private final Doubt doubt;
  private final Calls calls;
  private final Db db;
  private final List<?> call;
  private final Place place;
  private final List<Object> results;

  /** Takes what the call returned, and then what each call in that did, depth first. */
  Trial(Doubt doubt, Calls calls, Db db, List<?> call, Place place, List<Object> results) {
    this.doubt = doubt;
    this.calls = calls;
    this.db = db;
    this.call = call;
    this.place = place;
    this.results = results;
  }

  /** Throws {@code LOST_HISTORY} if the call's outcome rests on such an argument. */
  void run() {
    List<Long> given = DoubtedCall.numbersIn(call).distinct().sorted().toList();
    List<Long> ids = new ArrayList<>();
    new NamedIds(db.schema(), doubt.forkT(), false, ids::add).possible(given);
    for (long e : ids.stream().limit(MOST_TRIED).toList()) {
      Object skipped = outcome(Renumbered.withoutId(e).of(db), call);
      if (!skipped.equals(results) && changeAlike(skipped, replaced(e, Renumbered.UNUSED_ID))) {
        doubt.checkNamed(e);
      }
    }
    List<Long> numbers =
        given.stream()
            .filter(t -> t > doubt.forkT() && t <= Math.min(doubt.parentEnd(), MOST_LOST))
            .toList();
    // The highest moves every transaction past all the others too.
    if (numbers.isEmpty()
        || (guards(results).isEmpty() && skipping(numbers.getLast()).equals(results))) {
      return;
    }
    for (long t : numbers.stream().limit(MOST_TRIED).toList()) {
      Object replaced = replaced(t, doubt.forkT());
      if (changeAlike(skipping(t), replaced) || movesAGuard(replaced)) {
        doubt.checkTransaction(t);
      }
    }
  }

  private Object skipping(long t) {
    return outcome(Renumbered.pastTransaction(doubt.forkT(), t).of(db), call);
  }

  private Object replaced(long number, long by) {
    return outcome(db, (List<?>) Objects.requireNonNull(replace(call, number, by)));
  }

  /** Returns results, or the words of a refusal. */
  private Object outcome(Db seen, List<?> made) {
    try {
      List<Object> all = new ArrayList<>();
      expand(seen, made, 1, all);
      return all;
    } catch (VarveException e) {
      if (!TxRules.isVerdict(e) || TxRules.isOverrun(e)) {
        throw e;
      }
      return e.getMessage().replaceAll("-?\\d+", "");
    }
  }

  private void expand(Db seen, List<?> made, int depth, List<Object> all) {
    Limits.check("the depth of function calls", depth, Limits.CALL_DEPTH);
    Limits.check("the number of calls", all.size(), Limits.FACTS);
    List<Object> result = calls.extensions().call(calls, seen, made, place);
    all.add(result);
    for (Object operation : result) {
      if (Parser.isCall(operation)) {
        expand(seen, (List<?>) operation, depth + 1, all);
      }
    }
  }

  private boolean changeAlike(Object one, Object other) {
    return changeAlike(results, one, other);
  }

  /** Tells whether there is a place at which two outcomes agree, and the real one does not. */
  private static boolean changeAlike(
      @Nullable Object real, @Nullable Object one, @Nullable Object other) {
    if (one instanceof List<?> ones && other instanceof List<?> others) {
      return ones.size() == others.size()
          && (!(real instanceof List<?> reals)
              || reals.size() != ones.size()
              || IntStream.range(0, reals.size())
                  .anyMatch(i -> changeAlike(reals.get(i), ones.get(i), others.get(i))));
    }
    if (one instanceof Map<?, ?> ones && other instanceof Map<?, ?> others) {
      return ones.keySet().equals(others.keySet())
          && (!(real instanceof Map<?, ?> reals)
              || !reals.keySet().equals(ones.keySet())
              || reals.keySet().stream()
                  .anyMatch(key -> changeAlike(reals.get(key), ones.get(key), others.get(key))));
    }
    return Objects.equals(one, other) && !Objects.equals(real, one);
  }

  /** A guard's number is a transaction's, however it was computed from the argument. */
  private boolean movesAGuard(Object replaced) {
    List<Object> real = guards(results);
    List<Object> others = guards(replaced);
    return real.size() == others.size() && !real.equals(others);
  }

  private static List<Object> guards(Object outcome) {
    List<Object> numbers = new ArrayList<>();
    if (outcome instanceof List<?> all) {
      for (Object result : all) {
        TxRequest.of((List<?>) result)
            .withEachUnchangedSince(since -> {
              numbers.add(since);
              return since;
            });
      }
    }
    return numbers;
  }

  private static @Nullable Object replace(@Nullable Object data, long number, long by) {
    return switch (data) {
      case Long given when given == number -> by;
      case String text when text.equals(Long.toString(number)) -> Long.toString(by);
      case List<?> items -> items.stream().map(item -> replace(item, number, by)).toList();
      case Map<?, ?> map -> {
        Map<Object, @Nullable Object> copy = new LinkedHashMap<>();
        map.forEach((key, value) -> copy.put(key, replace(value, number, by)));
        yield copy;
      }
      case null, default -> data;
    };
  }
}
