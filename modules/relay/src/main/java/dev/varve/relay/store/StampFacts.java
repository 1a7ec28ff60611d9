package dev.varve.relay.store;

import dev.varve.model.BuiltIns;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.ValueCodec;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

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

  private final Map<Fact, Integer> numbers = new HashMap<>();
  private volatile byte[][] facts = new byte[16][];

  static ByteWriter write(int a, Object value, ByteWriter out) {
    ValueCodec.write(out.writeVarLong(a), value);
    return out;
  }

  synchronized void code(int a, Object value, ByteWriter out) {
    Fact fact = new Fact(a, value);
    Integer known = numbers.get(fact);
    if (known != null) {
      out.writeVarLong(known);
      return;
    }
    byte[] bytes = write(a, value, new ByteWriter()).toArray();
    int number = numbers.size() + 1;
    if (a == BuiltIns.TX_REASON || bytes.length > LONGEST_BYTES || number == MOST) {
      out.writeByte(0).writeBytes(bytes);
      return;
    }
    byte[][] more = number < facts.length ? facts : Arrays.copyOf(facts, 2 * number);
    more[number] = bytes;
    facts = more;
    numbers.put(fact, number);
    out.writeVarLong(number);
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
