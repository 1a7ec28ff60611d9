package dev.varve.model;

import dev.varve.model.Definitions.Definition;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The attributes and idents as of some t, with every earlier version. Immutable.
 *
 * <p>A schema is a fold over the datoms that {@link BuiltIns#shapesSchema shape it}. It trusts
 * them: the transaction rules have refused whatever would be illegal. A name, once given, resolves
 * to its entity for good, so renaming leaves the old name as an alias.
 *
 * <p>Each ident and each definition is kept once, with its t, and an earlier version is the same
 * history read at an earlier t. So memory grows with the changes, however many versions there are.
 */
public class Schema {
  /** The schema at t = 0. */
  public static final Schema BUILT_IN =
      new SchemaFold(-1, Idents.NONE, Definitions.NONE, new Size(0, 0, 0), false)
          .fold(BuiltIns.DATOMS);

  /**
   * As {@link #BUILT_IN}, for a schema that may be given only the facts that {@link
   * #layOutIndexes}. An attribute that then lacks a name or its sources has a made-up name and
   * none.
   */
  public static final Schema ABRIDGED =
      new Schema(BUILT_IN.idents, BUILT_IN.definitions, BUILT_IN.size, true);

  private static final int KEPT_VERSIONS = 256;
  private static final int DEFINITION_BYTES = 400;

  /** Idents that take less than this are not worth sharing. */
  private static final int SHARED_BYTES = 1 << 20;

  /**
   * How much history a schema has, which no later change takes away.
   *
   * @param identFacts the assertions and retractions of idents
   * @param definitions one for each attribute in each transaction that created or changed it
   * @param nameBytes the names in those facts and definitions, as UTF-8
   */
  public record Size(long identFacts, long definitions, long nameBytes) {}

  private final long t;
  private final Idents idents;
  private final Definitions definitions;

  /** The size of all that is in {@link #idents} and {@link #definitions}, even after t. */
  private final Size size;

  /** Earlier versions that were asked for, since what is planned for one is kept by identity. */
  private final AtomicReferenceArray<@Nullable Schema> versions;

  private final boolean newest;
  private final boolean abridged;
  private volatile @Nullable List<Attribute> attributes;

  Schema(Idents idents, Definitions definitions, Size size, boolean abridged) {
    this.abridged = abridged;
    this.t = lastChange(idents, definitions, Long.MAX_VALUE);
    this.idents = idents;
    this.definitions = definitions;
    this.size = size;
    this.versions = new AtomicReferenceArray<>(KEPT_VERSIONS);
    this.newest = true;
  }

  /** Makes a stand-in for a schema in another process, which must override every look-up. */
  protected Schema() {
    this(BUILT_IN, BUILT_IN.t);
  }

  private Schema(Schema later, long t) {
    this.t = t;
    this.idents = later.idents;
    this.definitions = later.definitions;
    this.size = later.size;
    this.abridged = later.abridged;
    this.versions = later.versions;
    this.newest = false;
  }

  /** Tells whether a fact that shapes the schema is needed to index others. Names are not. */
  public static boolean layOutIndexes(Datom fact) {
    return fact.a() == BuiltIns.IDENT
        ? ValueType.named(fact.v()) != null
        : fact.a() != BuiltIns.TUPLE_ATTRS;
  }

  /** Returns the last transaction that changed this schema. */
  public long t() {
    return t;
  }

  /** Returns the schema as it stood after a transaction. */
  public Schema asOf(long basis) {
    if (basis >= t) {
      return this;
    }
    long changedT = lastChange(idents, definitions, basis);
    if (changedT <= 0) {
      return BUILT_IN;
    }
    int slot = Math.floorMod((changedT * 0x9E3779B97F4A7C15L) >> 32, KEPT_VERSIONS);
    Schema version = versions.get(slot);
    if (version == null || version.t != changedT) {
      version = new Schema(this, changedT);
      versions.set(slot, version);
    }
    return version;
  }

  /**
   * Returns the schema after more transactions. The datoms may be in any order. Those that do not
   * shape the schema, and those up to {@link #t}, are passed over.
   */
  public Schema with(Iterable<Datom> datoms) {
    for (Datom datom : datoms) {
      if (SchemaFold.takes(datom, t)) {
        return new SchemaFold(
                t,
                newest ? idents : idents.upTo(t),
                newest ? definitions : definitions.upTo(t),
                size,
                abridged)
            .fold(datoms);
      }
    }
    return this;
  }

  /**
   * Returns an equal schema that shares the memory of its idents with an earlier version of the
   * same database, which was made apart from it.
   */
  @SuppressWarnings("ReferenceEquality")
  public Schema sharing(Schema earlier) {
    if (!newest
        || !earlier.newest
        || earlier.t > t
        || earlier.idents == idents
        || earlier.idents.heapBytes() < SHARED_BYTES) {
      return this;
    }
    return new Schema(earlier.idents.plusAfter(earlier.t, idents), definitions, size, abridged);
  }

  /** Returns the size of the history that this holds. An earlier version holds the later too. */
  public Size size() {
    return size;
  }

  /** Estimates the heap that this holds. */
  public long heapBytes() {
    return idents.heapBytes() + DEFINITION_BYTES * size.definitions();
  }

  /** Returns the attribute with this entity id, or null. */
  public @Nullable Attribute attribute(long id) {
    Definition definition = definitions.get(id, t);
    return definition == null ? null : definition.attribute;
  }

  /** Returns the attribute with this name or alias, or null. */
  public @Nullable Attribute attribute(Keyword name) {
    return attribute(entity(name));
  }

  /** Returns the attribute of a stored datom, which must exist. */
  public Attribute attributeOf(int id) {
    Attribute attribute = attribute(id);
    if (attribute == null) {
      throw VarveException.corrupt(
          "a fact uses attribute " + id + ", which does not exist at t = " + t);
    }
    return attribute;
  }

  /** Returns every attribute, by id. The list cannot be changed. */
  public List<Attribute> attributes() {
    List<Attribute> all = attributes;
    if (all == null) {
      all = definitions.attributes(t);
      attributes = newest ? all : null;
    }
    return all;
  }

  /** Returns every version that each attribute has had, oldest first. */
  public List<Attribute> attributeHistory() {
    return definitions.history(t);
  }

  /** Returns the entity that has or once had this ident, or {@link Ids#NONE}. */
  public long entity(Keyword ident) {
    return idents.entity(ident, t);
  }

  /** Returns an entity's current ident, or null. */
  public @Nullable Keyword ident(long e) {
    Attribute attribute = attribute(e);
    return attribute != null ? attribute.ident() : idents.ident(e, t);
  }

  /** Returns every ident for which {@link #entity} gives an entity. */
  public Set<Keyword> names(long e) {
    return idents.names(e, t);
  }

  /** Tells whether an entity has an ident, or had one that was retracted. */
  public boolean wasEverNamed(long e) {
    return idents.wasEverNamed(e, t);
  }

  private static long lastChange(Idents idents, Definitions definitions, long upToT) {
    return Math.max(idents.lastChange(upToT), definitions.lastChange(upToT));
  }
}
