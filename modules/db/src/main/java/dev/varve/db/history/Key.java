package dev.varve.db.history;

import com.carrotsearch.hppc.BitMixer;
import dev.varve.model.Attribute;
import dev.varve.model.BuiltIns;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.ValueCodec;
import dev.varve.model.Values;
import dev.varve.model.VarveException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Names a set of datoms that is linked, fetched and cached as one.
 *
 * <p>Novelty and the cache know a key by its hash alone, which can be taken from a frame without
 * decoding it. Whoever follows a hash checks what it finds, so a collision costs only time.
 *
 * @param id the family, the slice, the entity, the attribute or the entity referred to
 */
public record Key(Kind kind, long id, @Nullable Object value, long hash) {
  public enum Kind {
    FAMILY,
    /** 1,024 consecutive members of a giant family, which fill a few blocks. */
    SLICE,
    /** A transaction's entity, or a member of a giant slice. */
    ENTITY,
    /** The datoms of one attribute with one value. */
    VALUE,
    /** The refs to one entity, through any attribute. */
    REFS,
    /** See {@link #owners}. */
    OWNERS
  }

  private static final int SLICE_BITS = 10;
  private static final int KIND_BITS = 3;

  /** In the order of their numbers on the wire. */
  private static final List<Kind> KINDS =
      List.of(Kind.FAMILY, Kind.SLICE, Kind.ENTITY, Kind.VALUE, Kind.REFS, Kind.OWNERS);

  public static Key family(long family) {
    return new Key(Kind.FAMILY, family, null, hash(Kind.FAMILY, family));
  }

  /** Returns the slice that holds a member of a family. */
  public static Key slice(long e) {
    return new Key(Kind.SLICE, sliceOf(e), null, hash(Kind.SLICE, sliceOf(e)));
  }

  public static long sliceOf(long e) {
    return e >>> SLICE_BITS;
  }

  public static Key entity(long e) {
    return new Key(Kind.ENTITY, e, null, hash(Kind.ENTITY, e));
  }

  /** Returns the widest key that holds an entity's datoms. */
  public static Key holding(long e) {
    return Ids.isTransaction(e) ? entity(e) : family(Ids.family(e));
  }

  public static Key value(int a, Object value) {
    return new Key(Kind.VALUE, a, value, hash(Kind.VALUE, ValueHash.of(a, value)));
  }

  public static Key refs(long target) {
    return new Key(Kind.REFS, target, null, hash(Kind.REFS, target));
  }

  /**
   * Returns a key whose history is empty only if no entity of another family has ever referred to a
   * member of this one by an attribute that has been a component's. Otherwise it is giant.
   */
  public static Key owners(long family) {
    return new Key(Kind.OWNERS, family, null, hash(Kind.OWNERS, family));
  }

  /** Reads what {@link #write} wrote. */
  public static Key read(ByteReader in) {
    int place = in.readByte();
    if (place >= KINDS.size()) {
      throw VarveException.corrupt("there is no kind of key " + place);
    }
    Kind kind = KINDS.get(place);
    if (kind == Kind.VALUE) {
      return value(in.readVarInt(), ValueCodec.read(in));
    }
    long id = in.readVarLong();
    return new Key(kind, id, null, hash(kind, id));
  }

  /** Writes the key for another node. */
  public void write(ByteWriter out) {
    out.writeByte(KINDS.indexOf(kind)).writeVarLong(id);
    if (kind == Kind.VALUE) {
      ValueCodec.write(out, value);
    }
  }

  /** Keys of different kinds differ in their lowest bits. */
  @SuppressWarnings("EnumOrdinal") // Never stored on disk.
  public static long hash(Kind kind, long id) {
    return BitMixer.mix64(id) << KIND_BITS | kind.ordinal();
  }

  /** Sorts hashes into topics: one for each attribute's values, and one for each other kind. */
  @SuppressWarnings("EnumOrdinal")
  public static int topic(long hash, int a) {
    int kind = (int) hash & ((1 << KIND_BITS) - 1);
    return kind == Kind.VALUE.ordinal() ? (1 << KIND_BITS) + a : kind;
  }

  public static long valueHash(int a, byte[] bytes, int start, int end) {
    return hash(Kind.VALUE, ValueHash.of(a, bytes, start, end));
  }

  /** Every slice but the first has links of its own, which an ordinary family never pays for. */
  public static boolean hasLinkedSlice(long e) {
    return sliceOf(Ids.member(e)) > 0;
  }

  /** Returns the hash whose links in novelty lead to this key's datoms, perhaps among others. */
  public long link() {
    if (kind != Kind.SLICE && (kind != Kind.ENTITY || Ids.isTransaction(id))) {
      return hash;
    }
    long e = kind == Kind.SLICE ? id << SLICE_BITS : id;
    return hasLinkedSlice(e) ? hash(Kind.SLICE, sliceOf(e)) : hash(Kind.FAMILY, Ids.family(e));
  }

  /** Returns the next smaller key that holds an entity of this one, or null if there is none. */
  public @Nullable Key narrowedTo(long e) {
    return kind == Kind.FAMILY ? slice(e) : kind == Kind.SLICE ? entity(e) : null;
  }

  /** Returns the topic of this key's hash. */
  public int topic() {
    return topic(hash, (int) id);
  }

  /** Tells whether every change to this key is listed under its own hash. */
  public boolean hasOwnLinks() {
    return link() == hash;
  }

  /** Tells whether an attribute's values can be keys: it is indexed, or a ref. */
  public static boolean hasValueKeys(@Nullable Attribute attribute) {
    // Instants are asked for by range, and frames are already in their order.
    return attribute != null
        && (attribute.indexed() || attribute.isRef())
        && attribute.id() != BuiltIns.TX_INSTANT;
  }

  public boolean isUniqueValue(Schema schema) {
    Attribute attribute = kind == Kind.VALUE ? schema.attribute(id) : null;
    return attribute != null && attribute.isUnique();
  }

  /** Estimates the heap that a looked-up value takes. */
  public int valueHeapBytes() {
    return HeapSize.ofValue(value);
  }

  /** Tells whether it names datoms by their values, and so of any entities. */
  public boolean isLookup() {
    return kind == Kind.VALUE || kind == Kind.REFS || kind == Kind.OWNERS;
  }

  public boolean mayHoldBuiltIns() {
    return switch (kind) {
      case FAMILY, OWNERS -> id == Ids.SCHEMA_FAMILY;
      case SLICE -> id == 0;
      case VALUE -> BuiltIns.shapesSchema((int) id);
      case ENTITY, REFS -> id < Ids.FIRST_USER_MEMBER;
    };
  }

  public Scan scan() {
    return switch (kind) {
      case FAMILY -> Scan.family(id);
      case SLICE -> Scan.all(Index.EAVT).entities(id << SLICE_BITS, ((id + 1) << SLICE_BITS) - 1);
      case ENTITY -> Scan.entity(id, Scan.ANY);
      case VALUE -> Scan.value((int) id, Objects.requireNonNull(value));
      case REFS -> Scan.refsTo(id, Scan.ANY);
      case OWNERS -> Scan.refsBetween(Ids.of(id, 0), Ids.of(id + 1, 0) - 1);
    };
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Key that
        && hash == that.hash
        && id == that.id
        && (value == null || Values.compare(value, that.value) == 0);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(hash);
  }
}
