package dev.varve.db;

import com.carrotsearch.hppc.BitMixer;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.varve.model.BuiltIns;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.model.Values;
import dev.varve.model.codec.ByteReader;
import dev.varve.model.codec.ByteWriter;
import dev.varve.model.codec.ValueCodec;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Names a set of datoms that is linked, fetched and cached as one.
 *
 * <p>Novelty and the cache know a key by its hash alone, which can be taken from a frame without
 * decoding it. Whoever follows a hash checks what it finds, so a collision costs only time.
 *
 * @param id the family, the entity, the attribute or the entity referred to
 */
record Key(Kind kind, long id, @Nullable Object value, long hash) {
  enum Kind {
    FAMILY,
    /** A transaction's entity, or a member of a giant family. */
    ENTITY,
    /** The datoms of one attribute with one value. */
    VALUE,
    /** The refs to one entity, through any attribute. */
    REFS
  }

  /** Members from this one on have links of their own, which an ordinary family never pays for. */
  private static final int FIRST_LINKED_MEMBER = 1024;

  private static final Hasher64 HASHER = Hashing.komihash5_0();

  static Key family(long family) {
    return new Key(Kind.FAMILY, family, null, hash(Kind.FAMILY, family));
  }

  static Key entity(long e) {
    return new Key(Kind.ENTITY, e, null, hash(Kind.ENTITY, e));
  }

  /** Returns the widest key that holds an entity's datoms. */
  static Key holding(long e) {
    return Ids.isTransaction(e) ? entity(e) : family(Ids.family(e));
  }

  static Key value(int a, Object value) {
    return new Key(Kind.VALUE, a, value, valueHash(a, value));
  }

  static Key refs(long target) {
    return new Key(Kind.REFS, target, null, hash(Kind.REFS, target));
  }

  /** Keys of different kinds differ in their lowest two bits. */
  @SuppressWarnings("EnumOrdinal") // Never stored.
  static long hash(Kind kind, long id) {
    return BitMixer.mix64(id) << 2 | kind.ordinal();
  }

  /** Sorts hashes into topics: one for each attribute's values, and one for each other kind. */
  @SuppressWarnings("EnumOrdinal")
  static int topic(long hash, int a) {
    int kind = (int) hash & 3;
    return kind == Kind.VALUE.ordinal() ? 4 + a : kind;
  }

  /** Hashes an encoded value. Decimals, in tuples too, lose their scale first. */
  static long valueHash(int a, byte[] bytes, int start, int end) {
    return bytes[start] == ValueCodec.BIGDEC || bytes[start] == ValueCodec.LIST
        ? valueHash(a, ValueCodec.read(new ByteReader(bytes, start, end)))
        : hash(Kind.VALUE, HASHER.hashBytesToLong(bytes, start, end - start) + a);
  }

  private static long valueHash(int a, Object value) {
    ByteWriter out = new ByteWriter(48);
    ValueCodec.write(
        out, value instanceof BigDecimal || value instanceof List ? Values.key(value) : value);
    return hash(Kind.VALUE, HASHER.hashBytesToLong(out.buffer(), 0, out.size()) + a);
  }

  static boolean isLinkedAlone(long e) {
    return Ids.isTransaction(e) || Ids.member(e) >= FIRST_LINKED_MEMBER;
  }

  /** Returns the hash whose links in novelty lead to this key's datoms, perhaps among others. */
  long link() {
    return kind == Kind.ENTITY && !isLinkedAlone(id) ? hash(Kind.FAMILY, Ids.family(id)) : hash;
  }

  boolean isLookup() {
    return kind == Kind.VALUE || kind == Kind.REFS;
  }

  boolean mayHoldBuiltIns() {
    return switch (kind) {
      case FAMILY -> id == Ids.SCHEMA_FAMILY;
      case VALUE -> BuiltIns.shapesSchema((int) id);
      case ENTITY, REFS -> id < Ids.FIRST_USER_MEMBER;
    };
  }

  Scan scan() {
    return switch (kind) {
      case FAMILY -> Scan.all(Index.EAVT).entities(Ids.of(id, 0), Ids.of(id + 1, 0) - 1);
      case ENTITY -> Scan.entity(id, Scan.ANY);
      case VALUE -> Scan.value((int) id, Objects.requireNonNull(value));
      case REFS -> Scan.refsTo(id, Scan.ANY);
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
