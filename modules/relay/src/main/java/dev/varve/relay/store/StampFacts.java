package dev.varve.relay.store;

import dev.varve.model.BuiltIns;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.ValueCodec;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Numbers the authors and users of stamps, which are few and come again and again. Thread-safe, and
 * reading takes no lock.
 *
 * <pre>
 * coded = (number:varint | 0 length:varint fact)*
 * fact  = a:varint value
 * </pre>
 */
final class StampFacts {
  private static final int MOST = 1 << 16;
  private static final int LONGEST_BYTES = 64;

  private record Fact(int a, Object value) {}

  private final Map<Fact, Integer> numbers = new ConcurrentHashMap<>();
  private volatile byte[][] facts = new byte[16][];

  static ByteWriter write(int a, Object value, ByteWriter out) {
    ValueCodec.write(out.writeVarLong(a), value);
    return out;
  }

  void code(int a, Object value, ByteWriter out) {
    Integer known = numbers.get(new Fact(a, value));
    if (known != null) {
      out.writeVarLong(known);
      return;
    }
    byte[] bytes = write(a, value, new ByteWriter()).toArray();
    boolean mayRecur = a != BuiltIns.TX_REASON && bytes.length <= LONGEST_BYTES;
    int number = mayRecur ? number(new Fact(a, value), bytes) : 0;
    out.writeVarLong(number);
    if (number == 0) {
      out.writeBytes(bytes);
    }
  }

  /** Returns 0 once there are too many. */
  private synchronized int number(Fact fact, byte[] bytes) {
    int number = numbers.size() + 1;
    if (number < MOST && !numbers.containsKey(fact)) {
      byte[][] more = number < facts.length ? facts : Arrays.copyOf(facts, 2 * number);
      more[number] = bytes;
      facts = more;
      numbers.put(fact, number);
    }
    return numbers.getOrDefault(fact, 0);
  }

  byte[] decode(ByteReader coded) {
    ByteWriter out = new ByteWriter(LONGEST_BYTES);
    while (coded.remaining() > 0) {
      int number = coded.readVarInt();
      out.writeRaw(number == 0 ? coded.readBytes() : facts[number]);
    }
    return out.toArray();
  }
}
