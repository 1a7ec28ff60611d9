package dev.varve.tx.rules;

import dev.varve.db.Db;
import dev.varve.model.Datom;
import dev.varve.model.Scan;
import dev.varve.model.Unfilled;
import dev.varve.runtime.NonBlockingAttempt;
import dev.varve.tx.Declared.Rule;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The entities at which a rule was broken at t, as {@link DeclaredChecks} counts them.
 *
 * @param isWhole if not, the search ended at one that its transaction leaves alone
 */
record Breaches(long t, Set<Long> entities, boolean isWhole) {
  /** So many refs are sorted by target, and then compared with one pass over what those need. */
  private static final int REFS_AT_ONCE = 250_000;

  /** Reads a new rule's attributes, ahead of the serial stage, unless that has been done. */
  static void survey(Db db, Rule rule, List<Change> changes, Surveys surveys) {
    Breaches earlier = surveys.breaches.get(rule);
    if (earlier != null && earlier.isWhole && earlier.t <= db.t()) {
      return;
    }
    NonBlockingAttempt.beforeSlowWork();
    Set<Long> mayBeMended = new HashSet<>();
    for (Change change : changes) {
      if (change.a() == rule.a() || change.a() == rule.needed()) {
        mayBeMended.add(change.e());
        mayBeMended.addAll(TupleRefs.targets(change.attribute(), change.v()));
      }
    }
    Set<Long> found = new LinkedHashSet<>();
    boolean isWhole = true;
    for (Iterator<Datom> facts = scan(db, Scan.attribute(rule.a())); isWhole && facts.hasNext(); ) {
      isWhole = next(db, rule, facts).peek(found::add).allMatch(mayBeMended::contains);
    }
    surveys.breaches.put(rule, new Breaches(db.t(), found, isWhole));
  }

  /** Takes some more facts of a rule's attribute, and returns where they break it. */
  private static Stream<Long> next(Db db, Rule rule, Iterator<Datom> facts) {
    List<Datom> needing = new ArrayList<>();
    while (facts.hasNext() && needing.size() < REFS_AT_ONCE) {
      Datom fact = facts.next();
      if (!rule.allows(fact.v())) {
        long e = DeclaredChecks.isOfTarget(rule) ? (Long) fact.v() : fact.e();
        needing.add(new Datom(e, fact.a(), true, 0, true));
      }
    }
    if (needing.isEmpty() || !rule.kind().namesAttributes()) {
      return needing.stream().map(Datom::e);
    }
    needing.sort(Comparator.comparingLong(Datom::e));
    Scan needed =
        Scan.attribute(rule.needed()).entities(needing.getFirst().e(), needing.getLast().e());
    return Unfilled.of(List.of(needing.iterator()), scan(db, needed)).map(Datom::e);
  }

  /** The attribute may be one that the transaction defines. */
  private static Iterator<Datom> scan(Db db, Scan scan) {
    return db.schema().attribute(scan.a()) == null ? Collections.emptyIterator() : db.scan(scan);
  }
}
