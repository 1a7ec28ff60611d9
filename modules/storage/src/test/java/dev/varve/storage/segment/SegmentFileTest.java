package dev.varve.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.storage.Block;
import dev.varve.storage.SegmentId;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SegmentFileTest {
  private static final UUID DATABASE = new UUID(1, 2);
  private static final SegmentId ID = new SegmentId(new SegmentId.Job(3, 4), 5, 6);
  private static final SegmentFile FORMAT = new SegmentFile(DATABASE, ID);

  /** Draws from few and short keys, so that many are equal or prefixes of each other. */
  private static byte[] key(Random random) {
    byte[] key = new byte[random.nextInt(5)];
    for (int i = 0; i < key.length; i++) {
      key[i] = (byte) (random.nextInt(3) * 100);
    }
    return key;
  }

  private static List<Block> blocks(Random random, int count) {
    List<byte[]> keys =
        Stream.generate(() -> key(random))
            .limit(2L * count)
            .sorted(Arrays::compareUnsigned)
            .toList();
    return IntStream.range(0, count)
        .mapToObj(i -> new Block(i, keys.get(2 * i), keys.get(2 * i + 1), key(random)))
        .toList();
  }

  @Test
  void theFormatStaysAsReleased() {
    byte[] file =
        FORMAT.encode(List.of(new Block(0, new byte[] {1}, new byte[] {1, 2}, new byte[] {9})));
    assertThat(HexFormat.of().formatHex(file))
        .isEqualTo(
            "5653454701"
                + "00000000000000010000000000000002"
                + "00000000000000030000000000000004000000050000000000000006"
                + "18e7602c00000013"
                + "0001010101020b000000000000000000000001"
                + "122a0bee"
                + "0101020102010918e7602c");
  }

  @Test
  void aDirectoryWithARightChecksumAndOtherKeysIsRefused() {
    byte[] file = FORMAT.encode(List.of(new Block(0, new byte[] {1}, new byte[] {9}, new byte[3])));
    byte[] other =
        FORMAT.encode(List.of(new Block(0, new byte[] {1}, new byte[] {2}, new byte[3])));
    System.arraycopy(other, 0, file, 0, FORMAT.verify(other).bytes());

    assertThatThrownBy(() -> FORMAT.verify(file))
        .hasMessageEndingWith("its directory does not describe its blocks");
  }

  @Test
  void searchAgreesWithAPlainFilter() {
    Random random = new Random(1);
    for (int trial = 0; trial < 300; trial++) {
      List<Block> blocks = blocks(random, random.nextInt(trial + 1));
      byte[] file = FORMAT.encode(blocks);
      SegmentFile.Head head = FORMAT.verify(file);
      for (int query = 0; query < 20; query++) {
        byte[] from = key(random);
        byte[] to = key(random);
        int first = random.nextBoolean() ? 0 : random.nextInt(blocks.size() + 2);
        int limit = random.nextInt(400);
        List<Block> matching =
            blocks.stream()
                .skip(first)
                .filter(block -> Arrays.compareUnsigned(block.lastKey(), from) >= 0)
                .filter(block -> Arrays.compareUnsigned(block.firstKey(), to) <= 0)
                .toList();
        BlockDirectory.Extent extent = head.directory().select(from, to, first, limit);
        int start = head.bytes() + extent.offset();
        List<Block> found =
            FORMAT.decodeBlocks(
                extent.firstBlock(), Arrays.copyOfRange(file, start, start + extent.bytes()));
        assertThat(found.stream().map(SegmentFileTest::describe).toList())
            .isEqualTo(
                matching.stream()
                    .limit(Math.max(1, found.size()))
                    .map(SegmentFileTest::describe)
                    .toList());
        assertThat(extent.more()).isEqualTo(found.size() < matching.size());
        assertThat(found.size() <= 1 || extent.bytes() <= limit).isTrue();
      }
    }
  }

  private static String describe(Block block) {
    return block.number()
        + Arrays.deepToString(new byte[][] {block.firstKey(), block.lastKey(), block.payload()});
  }

  @Test
  void everyFlippedBitAndEveryOtherLengthIsCorrupt() {
    byte[] file = FORMAT.encode(blocks(new Random(2), 20));
    for (int bit = 0; bit < 8 * file.length; bit++) {
      byte[] damaged = file.clone();
      damaged[bit / 8] ^= (byte) (1 << (bit % 8));
      assertCorrupt(FORMAT, damaged);
    }
    IntStream.range(0, file.length + 9)
        .filter(length -> length != file.length)
        .forEach(length -> assertCorrupt(FORMAT, Arrays.copyOf(file, length)));
  }

  @Test
  void blocksAreBoundToTheirDatabaseSegmentAndNumber() {
    byte[] file = FORMAT.encode(blocks(new Random(3), 2));
    int start = FORMAT.verify(file).bytes();
    assertThat(FORMAT.soundBytes(0, file, start)).isEqualTo(file.length - start);
    assertThat(FORMAT.soundBytes(1, file, start)).isZero();
    for (SegmentFile other :
        List.of(
            new SegmentFile(new UUID(1, 3), ID),
            new SegmentFile(DATABASE, new SegmentId(ID.job(), 6, 6)))) {
      assertCorrupt(other, file);
      assertThat(other.soundBytes(0, file, start)).isZero();
    }
  }

  @Test
  void aGarbledDirectoryThatPassedItsChecksumFailsOnlyAsCorrupt() {
    Random random = new Random(4);
    BlockDirectory.Builder builder = new BlockDirectory.Builder();
    blocks(random, 40).forEach(block -> builder.add(block.firstKey(), block.lastKey(), 10));
    byte[] sound = builder.finish();
    int refused = 0;
    for (int trial = 0; trial < 50_000; trial++) {
      byte[] bytes = sound.clone();
      random.ints(3, 0, bytes.length).forEach(at -> bytes[at] = (byte) random.nextInt());
      int length = trial % 10 == 0 ? random.nextInt(bytes.length) : bytes.length;
      try {
        new BlockDirectory(bytes, length).select(key(random), null, random.nextInt(40), 1000);
      } catch (VarveException e) {
        assertThat(e.code()).isEqualTo(ErrorCode.CORRUPT);
        refused++;
      }
    }
    assertThat(refused).isGreaterThan(5000);
  }

  @Test
  void blocksOutOfOrderAreRefused() {
    byte[] none = {};
    assertThatThrownBy(
            () -> FORMAT.encode(List.of(new Block(0, new byte[] {-1}, new byte[] {1}, none))))
        .hasMessageContaining("block 0");
  }

  private static void assertCorrupt(SegmentFile format, byte[] file) {
    assertThatThrownBy(() -> format.verify(file))
        .isInstanceOfSatisfying(
            VarveException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.CORRUPT));
  }
}
