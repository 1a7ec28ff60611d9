package dev.varve.audit.restore;

import dev.varve.db.rights.RightsSchema;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Values;
import dev.varve.model.text.Edn;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a log does to rights after some transaction. Policies and withholdings are facts, so a
 * restore that ends there undoes it. Thread-safe.
 */
final class LaterRights {
  private record Fact(long e, int a, Object v) {}

  private record Naming(long t, long e, Keyword name) {}

  private final long forkT;
  private final Map<Keyword, Long> ids = new ConcurrentHashMap<>();

  private final Set<Naming> laterNames = ConcurrentHashMap.newKeySet();
  private final Set<Long> earlierAttributes = ConcurrentHashMap.newKeySet();

  /** The attributes that have had a fact about themselves, as a policy is. */
  private final Set<Long> selfHolders = ConcurrentHashMap.newKeySet();

  /** Assertions less retractions, of facts that have the shape of rules or of a withholding. */
  private final Map<Fact, Integer> balances = new ConcurrentHashMap<>();

  LaterRights(long forkT) {
    this.forkT = forkT;
  }

  /** Takes each transaction, on any thread and in any order. */
  void see(Frame frame) {
    for (Frame.Cursor at = frame.cursor(); at.next(); ) {
      if (Ids.isOrdinary(at.e()) || Ids.isTransaction(at.e())) {
        continue;
      }
      Object v = at.value();
      if (at.a() == BuiltIns.VALUE_TYPE && frame.t() <= forkT) {
        earlierAttributes.add(at.e());
      }
      if (at.a() == at.e()) {
        selfHolders.add(at.e());
      }
      if (at.a() == BuiltIns.IDENT && v instanceof Keyword ident) {
        if (RightsSchema.defines(ident)) {
          ids.put(ident, at.e());
        }
        if (frame.t() > forkT && at.added()) {
          laterNames.add(new Naming(frame.t(), at.e(), ident));
        }
      } else if (frame.t() > forkT && (at.a() == at.e() || v instanceof List<?>)) {
        balances.merge(
            new Fact(at.e(), at.a(), v), at.added() ? 1 : -1, (a, b) -> a + b == 0 ? null : a + b);
      }
    }
  }

  boolean wereEverEnabled() {
    return ids.containsKey(RightsSchema.RULES);
  }

  /** Returns the operations, in EDN, that hide at the fork what the log's end hides. */
  List<String> undone(LongFunction<Frame> frames) {
    long rules = ids.getOrDefault(RightsSchema.RULES, Ids.NONE);
    long withheld = ids.getOrDefault(RightsSchema.WITHHELD, Ids.NONE);
    List<String> operations = new ArrayList<>();
    balances.forEach((fact, balance) -> {
      if (balance > 0 && fact.a == rules) {
        operations.add("[:db/setPolicy " + fact.v + "]");
      } else if (balance > 0
          && fact.a == withheld
          && fact.v instanceof List<?> mark
          && (Long) mark.get(2) <= forkT) {
        operations.add(withholding(mark, frames.apply((Long) mark.get(2))));
      }
    });
    return operations.stream().sorted().toList();
  }

  /** It gives the value only if the transaction asserted several. */
  private static String withholding(List<?> mark, Frame frame) {
    List<Object> values =
        frame.datoms().stream()
            .filter(one ->
                one.added() && mark.get(0).equals(one.e()) && mark.get(1).equals((long) one.a()))
            .map(Datom::v)
            .sorted(Values::compare)
            .toList();
    String value =
        values.size() > 1 ? " " + Edn.print(values.get(((Long) mark.get(3)).intValue())) : "";
    return "[:db/withhold %s %s %s%s]".formatted(mark.get(0), mark.get(1), mark.get(2), value);
  }

  /**
   * Returns the transactions, in EDN and in order, that give the fork's attributes their later
   * names, if there is a policy. That goes by every name that an attribute has had.
   */
  List<String> renames() {
    if (!selfHolders.contains(ids.getOrDefault(RightsSchema.RULES, Ids.NONE))) {
      return List.of();
    }
    Map<Long, Set<String>> byT = new TreeMap<>();
    for (Naming one : laterNames) {
      if (earlierAttributes.contains(one.e)) {
        byT.computeIfAbsent(one.t, _ -> new TreeSet<>())
            .add("[:db/add %s :db/ident %s]".formatted(one.e, Edn.print(one.name)));
      }
    }
    return byT.values().stream().map(all -> "[" + String.join(" ", all) + "]").toList();
  }

  /** Says how to make what those operations name, and the fork lacks even after the renames. */
  List<String> stepsBefore() {
    Set<Keyword> laterIdents =
        laterNames.stream()
            .filter(one -> !earlierAttributes.contains(one.e))
            .map(Naming::name)
            .collect(Collectors.toSet());
    long rules = ids.getOrDefault(RightsSchema.RULES, Ids.NONE);
    Set<String> words = new HashSet<>();
    balances.forEach((fact, balance) -> {
      if (balance > 0 && fact.a == rules) {
        words.addAll(List.of(fact.v.toString().split("[\\s,:\"\\[\\]{}]+", -1)));
      }
    });
    return Stream.concat(
            Stream.of("run \"varve rights enable\"")
                .filter(_ -> laterIdents.contains(RightsSchema.RULES)),
            laterIdents.stream()
                .map(Keyword::text)
                .filter(words::contains)
                .sorted()
                .map(name -> "define :" + name))
        .toList();
  }
}
