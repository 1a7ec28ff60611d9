package dev.varve.query.ast;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Remembers why the rules of one program cannot run with only some parameters known. Rules ask
 * about each other, in any order, so they share this one lock. Thread-safe.
 */
public final class Obstacles {
  private static final int MOST_WAYS = 256;

  private final Map<Rule, Map<BitSet, Optional<String>>> found = new HashMap<>();

  /** For each way that counts as open on trust, while some rule is examined, what forgets it. */
  private final List<Runnable> trusted = new ArrayList<>();

  synchronized @Nullable String of(Rule rule, BitSet known, Supplier<Optional<String>> examine) {
    Map<BitSet, Optional<String>> ways = found.computeIfAbsent(rule, unused -> new HashMap<>());
    Optional<String> obstacle = ways.get(known);
    if (obstacle != null) {
      return obstacle.orElse(null);
    }
    if (ways.size() >= MOST_WAYS) {
      throw new VarveException(
          ErrorCode.TOO_LARGE,
          "the rule %s is used with over %d different sets of bound arguments"
              .formatted(rule.name, MOST_WAYS));
    }
    // A recursive use is taken to be able to run while its own bodies are examined. If that proves
    // false, or is never settled, whatever was found open meanwhile may have rested on it.
    int before = trusted.size();
    trusted.add(() -> ways.remove(known));
    ways.put(known, Optional.empty());
    boolean open = false;
    try {
      obstacle = examine.get();
      open = obstacle.isEmpty();
    } finally {
      List<Runnable> since = trusted.subList(before, trusted.size());
      if (!open) {
        since.forEach(Runnable::run);
      }
      if (!open || before == 0) {
        since.clear();
      }
    }
    ways.put(known, obstacle);
    return obstacle.orElse(null);
  }
}
