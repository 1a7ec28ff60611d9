package dev.varve.tx.rules;

import dev.varve.model.Datom;
import dev.varve.tx.Declared;
import dev.varve.tx.UniqueValue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What was found by reading whole attributes for a request. That can take long, so a rehearsal does
 * it, and the serial stage looks only at what has happened since. It rests on facts alone, and so
 * outlasts its plan. One thread at a time may use it.
 */
public final class Surveys {
  /** Where, at t, a tuple referred to any of some entities. */
  record Holders(long t, Set<Long> targets, Set<Reads.Field> fields) {}

  /**
   * How the data stood against a constraint at t.
   *
   * @param clash two facts that break it, if any do
   * @param passedOver the facts that were left out, since the request would retract them
   * @param values how many were read
   * @param sought the values that the request would assert, if no index finds their holders
   * @param holders those who had one of these
   */
  public record Finding(
      long t,
      Constraint.@Nullable Clash clash,
      List<Datom> passedOver,
      long values,
      Set<UniqueValue> sought,
      Set<Long> holders) {}

  record Subject(int a, Constraint.Kind kind) {}

  public final Map<Subject, Finding> findings = new HashMap<>();

  final Map<Declared.Rule, Breaches> breaches = new HashMap<>();

  /** Whether each attribute had too many values to become unique without an index. */
  final Map<Integer, Boolean> needsIndex = new HashMap<>();

  @Nullable Holders holders;

  /** Whether applying the request gives up rather than read an attribute. */
  boolean mustBeAhead;
}
