package dev.varve.query;

import dev.varve.db.Db;
import dev.varve.index.run.Listing;
import dev.varve.model.Attribute;
import dev.varve.model.Scan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The single values that a query will go on to read of a pattern's entities, so that they can be
 * fetched early. There are none unless all that is left is to read values of those entities.
 */
final class LaterReads {
  private final Db db;
  private final Term entity;
  private final Stage.Plan plan;
  private final List<Integer> read = new ArrayList<>();
  private boolean onlyReads = true;
  private int sortedBy = Scan.ANY;

  LaterReads(Db db, Clause.Pattern pattern, List<Clause> left, BitSet bound, Stage.Plan plan) {
    this.db = db;
    this.entity = pattern.at(Probe.E);
    this.plan = plan;
    Page page = plan.page();
    for (Clause clause : left) {
      if (!(clause instanceof Clause.Pattern other
          && other.at(Probe.E).equals(entity)
          && other.at(Probe.A) instanceof Term.Constant(Given name)
          && !other.at(Probe.V).isBound(bound))) {
        onlyReads = false;
        return;
      }
      Attribute attribute =
          other.source().equals(pattern.source()) ? Probe.attribute(db, name) : null;
      if (attribute != null) {
        read.add(attribute.id());
        if (page != null && page.isKey(other.at(Probe.V)) && isSingle(attribute.id())) {
          sortedBy = attribute.id();
        }
      }
    }
  }

  /** Returns what will be read of each of so many entities, by clauses and by pulls. */
  IntStream attributes(int entities) {
    return onlyReads
        ? IntStream.concat(
                read.stream().mapToInt(a -> a), plan.pulled().attributes(entity, entities))
            .filter(this::isSingle)
            .distinct()
        : IntStream.empty();
  }

  /** Returns what to ask for with a list of the entities, of any length. */
  Listing.Wish wish(List<Listing.Value> tests) {
    Page page = plan.page();
    long rows = page == null ? Long.MAX_VALUE : page.wanted;
    return new Listing.Wish(
        tests,
        attributes(0).boxed().toList(),
        (int) Math.min(rows, PatternJoin.FETCH_TOGETHER),
        onlyReads ? sortedBy : Scan.ANY,
        page != null && page.descending);
  }

  private boolean isSingle(int a) {
    Attribute attribute = db.schema().attribute(a);
    return attribute != null && !attribute.everMany();
  }
}
