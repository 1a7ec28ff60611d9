package dev.varve.db;

import dev.varve.model.Attribute;
import dev.varve.model.Coercion;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The entities that have had a unique value, which can be given again once it is free. */
public final class PastHolders {
  private static final int MOST = 100_000;
  private static final int MOST_QUOTED = 20;

  private PastHolders() {}

  /** Returns the value's holder, or else the last that it had, or {@link Ids#NONE}. */
  static long last(Db db, int a, Object v) {
    long holder = db.lookup(a, v);
    if (holder != Ids.NONE) {
      return holder;
    }
    Datom last = null;
    for (Iterator<Datom> past = db.history(Scan.value(a, v), 0); past.hasNext(); ) {
      Datom datom = past.next();
      last = last == null || datom.t() > last.t() ? datom : last;
    }
    return last == null ? Ids.NONE : last.e();
  }

  /** As {@link #only(Db, Object)}, for a value that has been read. */
  static long only(Db db, int a, Object v) {
    SortedSet<Long> holders = new TreeSet<>();
    collect(db, a, v, holders);
    return one(holders, Objects.requireNonNull(db.schema().ident(a)), v);
  }

  /**
   * Returns the one entity that an id, an ident or a lookup ref has ever named, or {@link
   * Ids#NONE}. It is for an answer that has no place to tell of others.
   *
   * @throws VarveException invalid, naming them, if there are several
   */
  public static long only(Db db, Object entity) {
    long last = Names.ofHistory(db).resolve(entity);
    return entity instanceof List<?> ref ? one(all(db, ref), ref.getFirst(), ref.getLast()) : last;
  }

  /** Lists by id all that a lookup ref has named, besides the entity whose history it asks for. */
  public static List<Long> others(Db db, Object entity) {
    if (!(entity instanceof List<?> ref)) {
      return List.of();
    }
    SortedSet<Long> holders = all(db, ref);
    // A plain value's only holder is the subject, which spares the usual history a look-up.
    if (holders.size() == 1 && !(ref.getLast() instanceof List<?>)) {
      return List.of();
    }
    holders.remove(Names.ofHistory(db).resolve(entity));
    return List.copyOf(holders);
  }

  private static long one(SortedSet<Long> holders, Object attribute, Object value) {
    if (holders.size() > 1) {
      throw VarveException.invalid(
          "%s %s has had several holders, so its past is that of the entities %s%s: give the id of one"
              .formatted(
                  attribute,
                  Coercion.describe(value),
                  holders.stream().limit(MOST_QUOTED).toList(),
                  holders.size() > MOST_QUOTED ? " and more" : ""));
    }
    return holders.isEmpty() ? Ids.NONE : holders.first();
  }

  /** Takes a lookup ref that {@link Names#resolve} accepts. */
  private static SortedSet<Long> all(Db db, List<?> ref) {
    SortedSet<Long> holders = new TreeSet<>();
    Attribute attribute = db.attribute(Objects.requireNonNull(ref.getFirst()));
    if (attribute != null) {
      for (Object given : meanings(db, attribute, Objects.requireNonNull(ref.getLast()))) {
        Object value = Names.known(db).coerce(attribute, given);
        if (value != null) {
          collect(db, attribute.id(), value, holders);
        }
      }
    }
    return holders;
  }

  /** Returns a value with each lookup ref inside it replaced by each of its holders. */
  private static List<?> meanings(Db db, Attribute attribute, Object given) {
    if (!(given instanceof List<?> items)) {
      return List.of(given);
    }
    if (attribute.type() != ValueType.TUPLE) {
      return List.copyOf(all(db, items));
    }
    List<List<@Nullable Object>> tuples = List.of(List.of());
    for (Object slot : items) {
      List<?> choices =
          slot instanceof List<?> ref ? List.copyOf(all(db, ref)) : Collections.singletonList(slot);
      requireFew((long) tuples.size() * choices.size());
      List<List<@Nullable Object>> longer = new ArrayList<>();
      for (List<@Nullable Object> start : tuples) {
        for (Object choice : choices) {
          longer.add(new ArrayList<>(start));
          longer.getLast().add(choice);
        }
      }
      tuples = longer;
    }
    return tuples;
  }

  private static void collect(Db db, int a, Object v, SortedSet<Long> holders) {
    for (Iterator<Datom> past = db.history(Scan.value(a, v), 0); past.hasNext(); ) {
      holders.add(past.next().e());
      requireFew(holders.size());
    }
  }

  /** A value may have been common before its attribute became unique. */
  private static void requireFew(long holders) {
    if (holders > MOST) {
      throw new VarveException(
          ErrorCode.TOO_LARGE,
          "the lookup ref's value has had over " + MOST + " holders: give the id of one");
    }
  }
}
