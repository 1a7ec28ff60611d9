package dev.varve.tx.rules;

import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import java.util.List;
import java.util.Map;

/** Makes transactions that the rules would take long to judge. */
public final class Unjudged {
  private Unjudged() {}

  /** Takes the facts of transaction t, in order. None may be of a unique attribute. */
  public static TxRules.Outcome of(long t, long micros, List<Datom> facts, RecentChanges recent) {
    facts.forEach(fact -> recent.changed(RecentChanges.hashOfFamily(Ids.family(fact.e())), t));
    return new TxRules.Outcome(Frame.of(t, micros, facts, Map.of(), 0), false, false);
  }
}
