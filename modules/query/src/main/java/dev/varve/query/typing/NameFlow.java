package dev.varve.query.typing;

import dev.varve.model.Symbol;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The variables of a typed query, or the slots of its tuples, that are joined, compared or passed
 * to each other. One thread merges flows, and any may ask them then.
 */
final class NameFlow {
  private static final NameFlow NONE = new NameFlow();

  /**
   * A place that may find entities, keywords or both.
   *
   * @param attribute the query's variable for its attribute, if it has one. Two places with the
   *     same one find the same type in each row
   */
  record Place(TypeGraph.@Nullable Node attribute, Object identity, boolean inRule) {}

  private final Set<Place> entities = new HashSet<>();
  private final Set<Place> keywords = new HashSet<>();
  private final Set<Symbol> sources = new LinkedHashSet<>();

  /** By index, or else one flow under {@link TypeGraph#ITEM} for all slots. */
  private final Map<Integer, NameFlow> slots = new HashMap<>();

  private @Nullable NameFlow mergedInto;
  private int size = 1;
  private boolean meets;
  private boolean meetsNames;
  private boolean isMixed;

  void addEntities(Place place, Symbol source) {
    root().entities.add(place);
    root().sources.add(source);
  }

  void addKeywords(Place place) {
    root().keywords.add(place);
  }

  /** Notes that two of its values are held against each other. */
  void meet() {
    root().meets = true;
  }

  /** Notes that a test has to tell its entities from its numbers. */
  void meetNames() {
    root().meetsNames = true;
  }

  /** Returns the flow of a slot, or with {@link TypeGraph#ITEM} of all, and makes it if need be. */
  NameFlow slot(int index) {
    Map<Integer, NameFlow> own = root().slots;
    if (index == TypeGraph.ITEM && !own.containsKey(index)) {
      List<NameFlow> each = List.copyOf(own.values());
      NameFlow all = new NameFlow();
      own.clear();
      own.put(index, all);
      each.forEach(all::merge);
      return all;
    }
    return own.computeIfAbsent(
        own.containsKey(TypeGraph.ITEM) ? TypeGraph.ITEM : index, unused -> new NameFlow());
  }

  void merge(NameFlow other) {
    NameFlow kept = root();
    NameFlow gone = other.root();
    if (kept.equals(gone)) {
      return;
    }
    if (kept.size < gone.size) {
      gone.merge(kept);
      return;
    }
    gone.mergedInto = kept;
    kept.size += gone.size;
    kept.entities.addAll(gone.entities);
    kept.keywords.addAll(gone.keywords);
    kept.sources.addAll(gone.sources);
    kept.meets |= gone.meets;
    kept.meetsNames |= gone.meetsNames;
    gone.slots.forEach((index, slot) -> kept.slot(index).merge(slot));
  }

  /** Finds whether it and its slots are mixed, once all flows have been merged. */
  void settle(Set<NameFlow> settled) {
    NameFlow flow = root();
    if (!settled.add(flow)) {
      return;
    }
    flow.isMixed =
        flow.meets
            && flow.entities.stream()
                .anyMatch(one -> flow.keywords.stream().anyMatch(other -> mayDiffer(one, other)));
    flow.isMixed |= flow.meetsNames && !flow.entities.isEmpty();
    for (NameFlow each : flow.slots.values()) {
      NameFlow slot = each.root();
      boolean grew = flow.meets && !slot.meets;
      slot.meets |= flow.meets;
      for (Place place : List.copyOf(flow.entities)) {
        // A variable attribute may hold tuples too.
        if (flow.keywords.contains(place)) {
          grew |= slot.entities.add(place);
          grew |= slot.sources.addAll(flow.sources);
          slot.keywords.add(place);
        }
      }
      if (grew) {
        settled.remove(slot);
      }
      slot.settle(settled);
    }
  }

  /**
   * Tells whether an entity may meet a keyword in it, or a number a given name. Its entities then
   * bear {@link Marks}.
   */
  boolean isMixed() {
    return root().isMixed;
  }

  boolean hasMarks() {
    return hasMarks(new HashSet<>());
  }

  NameFlow at(int index) {
    Map<Integer, NameFlow> own = root().slots;
    return own.getOrDefault(index, own.getOrDefault(TypeGraph.ITEM, NONE));
  }

  /** Returns the sources in which its entities are found. */
  Set<Symbol> sources() {
    return root().sources;
  }

  private boolean hasMarks(Set<NameFlow> seen) {
    return seen.add(root())
        && (isMixed() || root().slots.values().stream().anyMatch(slot -> slot.hasMarks(seen)));
  }

  /** A place in a rule may meet itself, by two uses of that rule. */
  private static boolean mayDiffer(Place one, Place other) {
    return one.attribute() == null
        ? one.inRule() || !one.equals(other)
        : !one.attribute().equals(other.attribute());
  }

  private NameFlow root() {
    return mergedInto == null ? this : mergedInto.root();
  }
}
