package dev.varve.model;

import org.jspecify.annotations.Nullable;

/**
 * One contiguous stretch of an index.
 *
 * <p>EAVT takes a range of entities, and an attribute if the range is one entity. AEVT takes an
 * attribute and a range of entities. AVET takes an attribute and a range of values. VAET takes a
 * range of values and, with one value, an attribute. A scan of one value may also start at an
 * entity.
 *
 * @param a the attribute, or {@link #ANY}
 * @param firstE the first entity, included
 * @param lastE the last entity, included
 * @param from the lowest value, or null for no bound
 * @param to the highest value, or null for no bound
 */
public record Scan(
    Index index, int a, long firstE, long lastE, @Nullable Bound from, @Nullable Bound to) {
  /** Matches every attribute. */
  public static final int ANY = -1;

  /** One end of a range of values. Two are equal if an index has them in one place. */
  public record Bound(Object value, boolean included) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Bound that
          && included == that.included
          && Values.key(value).equals(Values.key(that.value));
    }

    @Override
    public int hashCode() {
      return Values.key(value).hashCode();
    }
  }

  /** Returns a whole index. */
  public static Scan all(Index index) {
    return new Scan(index, ANY, 0, Ids.LIMIT, null, null);
  }

  /** Returns one entity's datoms for one attribute, or for {@link #ANY}. */
  public static Scan entity(long e, int a) {
    return new Scan(Index.EAVT, a, e, e, null, null);
  }

  /** Returns every datom of a family's entities. */
  public static Scan family(long family) {
    return all(Index.EAVT).entities(Ids.of(family, 0), Ids.of(family + 1, 0) - 1);
  }

  /** Returns every datom of an attribute, by entity. */
  public static Scan attribute(int a) {
    return new Scan(Index.AEVT, a, 0, Ids.LIMIT, null, null);
  }

  /** Returns the datoms of an attribute that have one value. */
  public static Scan value(int a, Object v) {
    return range(a, new Bound(v, true), new Bound(v, true));
  }

  /** Returns the datoms of an attribute, by value. */
  public static Scan range(int a, @Nullable Bound from, @Nullable Bound to) {
    return new Scan(Index.AVET, a, 0, Ids.LIMIT, from, to);
  }

  /** Returns the datoms that refer to an entity through one attribute, or through {@link #ANY}. */
  public static Scan refsTo(long target, int a) {
    return new Scan(Index.VAET, a, 0, Ids.LIMIT, new Bound(target, true), new Bound(target, true));
  }

  /** Returns the datoms that refer to a range of entities, both ends included. */
  public static Scan refsBetween(long first, long last) {
    return new Scan(Index.VAET, ANY, 0, Ids.LIMIT, new Bound(first, true), new Bound(last, true));
  }

  /** Narrows this scan to a range of entities, both ends included. */
  public Scan entities(long first, long last) {
    return new Scan(index, a, first, last, from, to);
  }

  /** Returns the only value that this scan admits, or null if it admits several. */
  public @Nullable Object soleValue() {
    return from != null
            && to != null
            && from.included()
            && to.included()
            && Values.compare(from.value(), to.value()) == 0
        ? from.value()
        : null;
  }

  /** Tells whether a datom of this index lies in this stretch. */
  public boolean contains(Datom datom) {
    return (a == ANY || a == datom.a())
        && datom.e() >= firstE
        && datom.e() <= lastE
        && (from == null || Values.compare(datom.v(), from.value()) >= (from.included() ? 0 : 1))
        && (to == null || Values.compare(to.value(), datom.v()) >= (to.included() ? 0 : 1));
  }
}
