package dev.varve.node.functions;

import dev.varve.db.history.HeapSize;
import dev.varve.model.Datom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Reads entities' facts for a {@link RemoteDb}. A call that reads an attribute of one entity from a
 * list mostly goes on to the others, so theirs are asked for in the same trip. Thread-safe.
 */
final class ReadAhead {
  /** So many are asked for at first, and so many times more each time that all were of use. */
  private static final int GROWTH = 16;

  private static final int MOST_AHEAD = 1024;
  private static final int MOST_LISTED = 1 << 14;
  private static final int MOST_HELD_BYTES = 4 << 20;
  private static final int FIELD_BYTES = 96;

  private record Field(long e, int a) {}

  /** The entities that one answer named, in its order. */
  private static final class Listing {
    final List<Long> entities;

    /** For each attribute, the place up to which it has been read. */
    final Map<Integer, Integer> reached = new HashMap<>();

    Listing(List<Long> entities) {
      this.entities = entities;
    }
  }

  private record Place(Listing listing, int at) {}

  private final Function<Wire.Question, Wire.Body> node;
  private final Map<Long, Place> places = new HashMap<>();

  /** Each serves once, so that a loop still comes to the node, which can end it. */
  private final Map<Field, List<Datom>> held = new HashMap<>();

  private long heldBytes;

  ReadAhead(Function<Wire.Question, Wire.Body> node) {
    this.node = node;
  }

  synchronized List<Datom> facts(long e, int a) {
    List<Datom> facts = held.remove(new Field(e, a));
    if (facts == null) {
      facts = fetch(e, a);
    }
    list(facts);
    return facts;
  }

  /** Notes the entities that an answer is about, and the numbers that may refer to some. */
  synchronized void list(List<Datom> answer) {
    if (answer.size() < 2) {
      return;
    }
    if (places.size() > MOST_LISTED) {
      places.clear();
    }
    answer.stream()
        .filter(datom -> datom.v() instanceof Long)
        .collect(Collectors.groupingBy(Datom::a))
        .forEach((_, refs) -> note(refs.stream().map(ref -> (Long) ref.v())));
    note(answer.stream().map(Datom::e));
  }

  private void note(Stream<Long> named) {
    Listing listing = new Listing(named.distinct().limit(MOST_LISTED).toList());
    // Nothing follows the last, which keeps any place that it has in another list.
    for (int at = 0; at < listing.entities.size() - 1; at++) {
      places.put(listing.entities.get(at), new Place(listing, at));
    }
  }

  private List<Datom> fetch(long e, int a) {
    if (!(places.get(e) instanceof Place(Listing listing, int at))) {
      Wire.Question one = new Wire.OfDb(Wire.DbMethod.FACTS, List.of(e, a));
      return ((Wire.Facts) node.apply(one)).datoms();
    }
    boolean goesOn = listing.reached.getOrDefault(a, -1) == at;
    int count = goesOn ? Math.min(MOST_AHEAD, at * GROWTH) : GROWTH;
    List<Long> asked = listing.entities.subList(at, Math.min(listing.entities.size(), at + count));
    List<Wire.Facts> each = ((Wire.FactsOfSome) node.apply(new Wire.FactsOfEach(asked, a))).each();
    listing.reached.put(a, at + each.size());
    if (heldBytes > MOST_HELD_BYTES) {
      held.clear();
      heldBytes = 0;
    }
    for (int i = 1; i < each.size(); i++) {
      List<Datom> facts = each.get(i).datoms();
      held.put(new Field(asked.get(i), a), facts);
      heldBytes += FIELD_BYTES + facts.stream().mapToLong(HeapSize::ofDatom).sum();
    }
    return each.getFirst().datoms();
  }
}
