package dev.varve.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.model.codec.Codec;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FrameTest {
  private static final List<Datom> DATOMS =
      List.of(
          new Datom(Ids.of(1, 0), 130, "old", 7, false),
          new Datom(Ids.of(1, 0), 130, "new", 7, true),
          new Datom(Ids.transaction(7), BuiltIns.TX_AUTHOR, "app", 7, true));
  private static final Frame FRAME =
      Frame.of(7, 1_000_000, DATOMS.reversed(), Map.of("c", Ids.of(1, 0)), 42);

  /** These bytes are Merkle leaves in stored logs. */
  @Test
  void hasAFixedEncoding() {
    assertThat(HexFormat.of().formatHex(FRAME.bytes()))
        .isEqualTo(
            "0107"
                + "00000000000f4240"
                + "000000000000002a"
                + "03"
                + "808040"
                + "8402"
                + "04036f6c64"
                + "00"
                + "8502"
                + "04036e6577"
                + "8780c0ffffffff07"
                + "2b"
                + "0403617070"
                + "01"
                + "0163"
                + "808040");
  }

  @Test
  void readsBackInHistoryOrder() {
    Frame read = new Frame(FRAME.bytes());
    assertThat(read.datoms()).isEqualTo(DATOMS);
    assertThat(TxResult.of(read)).isEqualTo(new TxResult(7, 1_000_000, Map.of("c", Ids.of(1, 0))));
  }

  @Test
  void aBatchHasNoGap() {
    assertThatThrownBy(() -> new Batch(List.of(FRAME), new Position(8, 1_000_000, true)))
        .hasMessageContaining("transaction 7 does not belong");
  }

  @Test
  void damagedBytesParseOrAreCalledCorrupt() {
    Codec<Batch> codec = Codec.of(Batch.class);
    List<Datom> everyKind =
        ValuesTest.ORDERED.stream().map(value -> new Datom(1, 130, value, 7, true)).toList();
    byte[] sound =
        codec.encode(
            new Batch(
                List.of(Frame.of(7, 1, everyKind, Map.of("c", 1L), 0)), new Position(7, 1, true)));
    Random random = new Random(1);
    int refused = 0;
    for (int i = 0; i < 50_000; i++) {
      byte[] damaged =
          Arrays.copyOf(
              sound, random.nextInt(10) == 0 ? 1 + random.nextInt(sound.length) : sound.length);
      damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
      try {
        for (Frame frame : codec.decode(damaged).frames()) {
          assertThat(frame.datoms()).hasSize(frame.datomCount());
          frame.tempids();
        }
      } catch (VarveException e) {
        assertThat(e.code()).isEqualTo(ErrorCode.CORRUPT);
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }
}
