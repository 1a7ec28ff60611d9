package dev.varve.db.rights;

import dev.varve.db.Db;
import dev.varve.db.history.Field;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Scan;
import dev.varve.model.VarveException;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Compares what a viewer may do with existing entities before and after one transaction. It visits
 * only those that a change can bear on: back along conditions' paths, and down through parts. For
 * one thread, and of no further use once it has found a shift.
 */
public final class RightsShift {
  /** The most surviving entities that are compared, since other transactions wait meanwhile. */
  private static final int MOST_COMPARED = 100_000;

  public enum Kind {
    NONE,
    GAIN,
    LOSS
  }

  private record Move(BitSet from, BitSet to, boolean hasWithheld) {}

  private record Step(int bit, int step, long e) {}

  private final Rights before;
  private final Rights after;
  private final Db later;
  private final Set<Long> compared;
  private final Set<Field> changed = new HashSet<>();
  private final Set<Step> followed = new HashSet<>();
  private final Set<Long> leftBehind = new HashSet<>();
  private final Map<Move, Kind> moves = new HashMap<>();
  private int survivors;

  /** Takes the entities that the transaction creates. */
  public RightsShift(Rights before, Rights after, Set<Long> created) {
    this.before = before;
    this.after = after;
    this.later = after.newest;
    this.compared = new HashSet<>(created);
  }

  /** Tells what a change to an existing entity's attribute does by way of conditions. */
  public Kind ofField(long e, int a) {
    if (!changed.add(new Field(e, a))) {
      return Kind.NONE;
    }
    for (Grants.Conditional rule : before.grants.conditionals) {
      List<Attribute> path = rule.condition().path();
      for (int step = 0; step < path.size(); step++) {
        Kind kind = path.get(step).id() == a ? alongPath(rule, step, e) : Kind.NONE;
        if (kind != Kind.NONE) {
          return kind;
        }
      }
    }
    return Kind.NONE;
  }

  /** Tells how the rights to an entity shift, or else those to anything beneath it. */
  public Kind ofRecord(long top) {
    for (Deque<Long> due = new ArrayDeque<>(List.of(top)); !due.isEmpty(); ) {
      long e = due.remove();
      if (compared.add(e) && isJudgedAnew(e)) {
        Kind kind = ofEntity(e);
        if (kind != Kind.NONE) {
          return kind;
        }
        for (Attribute link : after.grants.components) {
          later
              .history(Scan.entity(e, link.id()), -1)
              .forEachRemaining(ref -> due.add((Long) ref.v()));
        }
      }
    }
    return Kind.NONE;
  }

  private Kind alongPath(Grants.Conditional rule, int step, long e) {
    if (step == 0) {
      return ofRecord(e);
    }
    Rule.Condition condition = rule.condition();
    if (!followed.add(new Step(rule.bit(), step, e))
        || before.coverage.leads(e, condition, step) == after.coverage.leads(e, condition, step)) {
      return Kind.NONE;
    }
    Kind kind = Kind.NONE;
    Iterator<Datom> refs = later.history(Scan.refsTo(e, condition.path().get(step - 1).id()), -1);
    while (kind == Kind.NONE && refs.hasNext()) {
      long holder = refs.next().e();
      if (step > 1) {
        count(holder);
      }
      kind = alongPath(rule, step - 1, holder);
    }
    return kind;
  }

  private boolean isJudgedAnew(long e) {
    count(e);
    Coverage.Known was = before.coverage.judge(e);
    return !was.isFinal() || !was.equals(after.coverage.judge(e));
  }

  private Kind ofEntity(long e) {
    Move move = new Move(before.coverage.of(e), after.coverage.of(e), before.mayWithhold(e));
    Kind kind = moves.computeIfAbsent(move, this::ofMove);
    return kind == Kind.LOSS && (before.writesAll() || isDeleted(e)) ? Kind.NONE : kind;
  }

  /** Compares what two sets of rules allow, since different rules may allow the same. */
  private Kind ofMove(Move move) {
    Grants grants = before.grants;
    Kind kind = Kind.NONE;
    for (Grants.ByAttribute right :
        move.hasWithheld
            ? List.of(grants.readers, grants.writers, grants.readersOfWithheld)
            : List.of(grants.readers, grants.writers)) {
      for (Attribute attribute : before.schema().attributes()) {
        boolean had = right.of(attribute.id()).intersects(move.from);
        boolean has = right.of(attribute.id()).intersects(move.to);
        if (has && !had) {
          return Kind.GAIN;
        }
        kind = had && !has ? Kind.LOSS : kind;
      }
    }
    return kind;
  }

  /** A part that was unlinked earlier keeps its facts, but goes with its last owner. */
  private boolean isDeleted(long e) {
    if (!later.exists(e)) {
      return true;
    }
    boolean isLeftBehind =
        after.coverage.owners.anyAbove(
            e,
            new HashSet<>(),
            owner ->
                leftBehind.contains(owner)
                    || (!later.exists(owner) && before.newest.exists(owner)));
    if (isLeftBehind) {
      leftBehind.add(e);
    }
    return isLeftBehind;
  }

  private void count(long e) {
    if (later.exists(e) && ++survivors > MOST_COMPARED) {
      throw new VarveException(
          ErrorCode.TOO_LARGE,
          "the transaction bears on which of its sender's rules cover more than %d entities: ask an admin"
              .formatted(MOST_COMPARED));
    }
  }
}
