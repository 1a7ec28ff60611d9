package dev.varve.index.refusal;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;

/**
 * All that is kept for good of a refusal.
 *
 * @param level twice the attempt, plus one. Earlier releases left the one out for want of the admin
 *     role, and such a key is refused all the same
 */
public record RefusedKey(Name name, long level) {
  /** The level of a key that has never been refused. */
  public static final long NEVER = -1;

  /** Two hashes of a key. One alone would collide among billions of keys. */
  public record Name(long hash, long check) {
    public static Name of(String key) {
      return new Name(hashOf(key), Hashing.komihash5_0().hashCharsToLong(key));
    }

    public static long hashOf(String key) {
      return Hashing.xxh3_64().hashCharsToLong(key);
    }

    /** Stands for every key with this first hash, which is all that format 1 stored. */
    public static Name unchecked(long hash) {
      return new Name(hash, 0);
    }

    public boolean covers(Name key) {
      return hash == key.hash && (check == key.check || check == 0);
    }
  }

  public static RefusedKey at(Name name, long attempt) {
    return new RefusedKey(name, 2 * attempt + 1);
  }

  public static long attempt(long level) {
    return level >> 1;
  }

  public static RefusedKey of(HashSegment.Row row) {
    ByteReader in = new ByteReader(row.value());
    return new RefusedKey(new Name(row.hash(), in.readLong()), in.readVarLong());
  }

  HashSegment.Row row() {
    return new HashSegment.Row(
        name.hash, new ByteWriter(20).writeLong(name.check).writeVarLong(level).toArray());
  }
}
