package dev.varve.query.ast;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the planner last chose at one place in a query, for its later runs. Thread-safe. */
public final class KeptPlan {
  /**
   * One choice.
   *
   * @param place among the clauses that were left
   * @param estimated whether it rested on the data or the arguments, and so has to be made again
   * @param paged whether the rows were enough to sort them for a page
   * @param bodies the plans inside the clause, if it uses a rule
   */
  public record Choice(
      int place, boolean estimated, boolean paged, KeptPlan next, List<KeptPlan> bodies) {}

  private volatile @Nullable Choice last;

  /** Returns the choice that the planner would make again, or null if that is not known. */
  public @Nullable Choice settled(boolean paged) {
    Choice known = last;
    return known != null && !known.estimated && known.paged == paged ? known : null;
  }

  /** Notes a choice. What follows it is kept if it is of the same clause as before. */
  public Choice keep(int place, Clause clause, boolean estimated, boolean paged) {
    Choice known = last;
    if (known == null || known.place != place) {
      int bodies = clause instanceof Clause.Use use ? use.rule().bodies.size() : 0;
      known =
          new Choice(
              place,
              estimated,
              paged,
              new KeptPlan(),
              Stream.generate(KeptPlan::new).limit(bodies).toList());
      last = known;
    } else if (known.estimated != estimated || known.paged != paged) {
      last = new Choice(place, estimated, paged, known.next, known.bodies);
    }
    return known;
  }
}
