package dev.varve.db.pull;

import dev.varve.db.Ledger;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Index;
import dev.varve.model.Keyword;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.text.Edn;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** A pull as the manual describes it, worked out from a list of the facts that hold. */
final class PullModel {
  private static final Keyword ID = new Keyword("db/id");
  private static final Pattern WHOLE = new Pattern(true, List.of());

  record Pattern(boolean wildcard, List<Selection> selections) {
    @Override
    public String toString() {
      return selections.stream()
          .map(Selection::toString)
          .collect(Collectors.joining(" ", wildcard ? "[* " : "[", "]"));
    }

    boolean selectsId() {
      return wildcard || selections.stream().anyMatch(selection -> selection.a == Scan.ANY);
    }
  }

  /** Takes {@link Scan#ANY} for {@code db/id}. */
  record Selection(
      int a,
      String forwards,
      boolean reverse,
      String as,
      int offset,
      int limit,
      boolean hasDefault,
      boolean asText,
      Pattern pattern,
      int recursion) {
    String name() {
      return reverse ? forwards.replace("/", "/_") : forwards;
    }

    String key() {
      return as == null ? name() : as;
    }

    @Override
    public String toString() {
      String spec =
          "[:%s :as :%s :offset %d :limit %d%s%s]"
              .formatted(
                  name(),
                  key(),
                  offset,
                  limit,
                  hasDefault ? " :default 0" : "",
                  asText ? " :xform str" : "");
      Object inner = pattern != null ? pattern : recursion == Integer.MAX_VALUE ? "..." : recursion;
      return pattern == null && recursion == 0 ? spec : "{" + spec + " " + inner + "}";
    }
  }

  /**
   * The way down to an entity.
   *
   * @param wholes those that contain it, by an unbroken line of components that are read whole
   * @param left those that a recursion has gone on from
   * @param taken how often each recursion of its pattern has been followed
   */
  private record Way(Set<Long> wholes, Set<Long> left, Map<Selection, Integer> taken) {}

  private final Schema schema;
  private final List<Datom> facts;

  PullModel(Ledger ledger, long t, long sinceT) {
    schema = ledger.schema(t);
    facts =
        ledger.facts(Scan.all(Index.EAVT), t).stream().filter(fact -> fact.t() > sinceT).toList();
  }

  Map<Keyword, Object> pull(Pattern pattern, long e) {
    return facts.stream().anyMatch(fact -> fact.e() == e)
        ? entity(pattern, e, new Way(Set.of(), Set.of(), Map.of()))
        : null;
  }

  private Map<Keyword, Object> entity(Pattern pattern, long e, Way above) {
    Way way = pattern.wildcard ? new Way(plus(above.wholes, e), above.left, above.taken) : above;
    Map<Keyword, Object> row = new LinkedHashMap<>();
    if (pattern.wildcard) {
      row.put(ID, e);
      for (Attribute attribute : schema.attributes()) {
        if (pattern.selections.stream().noneMatch(own -> own.a == attribute.id() && !own.reverse)) {
          String name = attribute.ident().text();
          select(
              row,
              new Selection(
                  attribute.id(), name, false, null, 0, Integer.MAX_VALUE, false, false, null, 0),
              pattern,
              e,
              way);
        }
      }
    }
    for (Selection selection : pattern.selections) {
      if (!hasEnded(selection, e, way) || pattern.selectsId()) {
        select(row, selection, pattern, e, way);
      }
    }
    return row;
  }

  private static boolean hasEnded(Selection selection, long e, Way way) {
    return selection.recursion > 0
        && (way.left.contains(e) || way.taken.getOrDefault(selection, 0) >= selection.recursion);
  }

  private void select(
      Map<Keyword, Object> row, Selection selection, Pattern pattern, long e, Way way) {
    Attribute attribute = schema.attribute(selection.a);
    Object value =
        selection.a == Scan.ANY
            ? (Object) e
            : attribute == null ? null : read(selection, attribute, pattern, e, way);
    if (selection.asText) {
      value =
          value == null
              ? ""
              : value instanceof Map || value instanceof List ? Edn.print(value) : value.toString();
    }
    if (value != null || selection.hasDefault) {
      row.put(new Keyword(selection.key()), value == null ? (Object) 0L : value);
    }
  }

  private Object read(Selection selection, Attribute attribute, Pattern pattern, long e, Way way) {
    boolean many = selection.reverse ? !attribute.component() : attribute.many();
    List<Object> values = new ArrayList<>();
    facts.stream()
        .filter(fact ->
            fact.a() == selection.a && (selection.reverse ? fact.v().equals(e) : fact.e() == e))
        .skip(many || selection.reverse ? selection.offset : 0)
        .limit(many ? selection.limit : 1)
        .map(fact -> selection.reverse ? (Object) fact.e() : fact.v())
        .forEach(v ->
            values.add(
                attribute.isRef() ? follow(selection, attribute, pattern, e, (Long) v, way) : v));
    values.removeIf(Map.of()::equals);
    return values.isEmpty() ? null : many ? values : values.getFirst();
  }

  private Object follow(
      Selection selection, Attribute attribute, Pattern pattern, long e, long next, Way way) {
    if (selection.pattern != null) {
      return entity(selection.pattern, next, new Way(Set.of(), way.left, Map.of()));
    }
    if (selection.recursion > 0 && !hasEnded(selection, e, way)) {
      Map<Selection, Integer> taken = new HashMap<>(way.taken);
      taken.merge(selection, 1, Integer::sum);
      return entity(pattern, next, new Way(Set.of(), plus(way.left, e), taken));
    }
    return selection.recursion == 0
            && attribute.component()
            && !selection.reverse
            && !way.wholes.contains(next)
        ? entity(WHOLE, next, way)
        : Map.of(ID, next);
  }

  private static Set<Long> plus(Set<Long> entities, long e) {
    Set<Long> more = new HashSet<>(entities);
    more.add(e);
    return more;
  }
}
