package dev.varve.transactor;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.Viewer;

/**
 * Points to what the first viewer who sent a request was told, so that others may hear the same.
 *
 * @param request the hash under which that reply is stored
 * @param t the rights by which it was judged are no older than this
 * @param seal a hash of the reply, and of that viewer's groups and role
 */
record FirstTold(long request, long t, long seal) {
  static FirstTold of(long request, long t, Viewer viewer, byte[] reply) {
    return new FirstTold(request, t, seal(viewer, reply));
  }

  static FirstTold decode(byte[] row) {
    ByteReader in = new ByteReader(row);
    long request = in.readLong();
    return in.remaining() == 0
        ? new FirstTold(request, 0, 0)
        : new FirstTold(request, in.readLong(), in.readLong());
  }

  byte[] encode() {
    return new ByteWriter().writeLong(request).writeLong(t).writeLong(seal).toArray();
  }

  /** Tells whether this very reply was given to one with a viewer's groups and role. */
  boolean isFor(Viewer viewer, byte[] reply) {
    return seal == seal(viewer, reply);
  }

  /** Hashes some bytes together with a viewer's groups and role. */
  static long seal(Viewer viewer, byte[] bytes) {
    var hash = Hashing.xxh3_64().hashStream().putByteArray(bytes).putBoolean(viewer.admin());
    viewer.groups().stream().sorted().forEach(hash::putString);
    return hash.getAsLong();
  }
}
