package dev.varve.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.Batch;
import dev.varve.model.Frame;
import dev.varve.model.Position;
import dev.varve.model.codec.ByteWriter;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class JournalFormatTest {
  private static final int SECTOR = 512;
  private static final int FILLER_BYTES = 2000;

  @Test
  void aRecordThatFailsItsOwnHashIsDamageThoughItsEntryHasTheRightChecksums() {
    LogRecord sound = LogRecord.watermark(Mark.ORIGIN);
    LogRecord edited = new LogRecord(sound.after(), 0, sound.mark(), new byte[] {1, 7});
    ByteWriter file = new ByteWriter();
    int end = JournalFormat.write(file, 1, 0, 0, new Entry.Logged(sound, Mark.ORIGIN)).end();
    assertThat(JournalFormat.firstDamage(1, file.toArray(), true)).isEqualTo(-1);
    JournalFormat.write(file, 1, 0, 0, new Entry.Logged(edited, Mark.ORIGIN));
    assertThat(JournalFormat.firstDamage(1, file.toArray(), true)).isEqualTo(end);
  }

  @Test
  void onlyTheLastFileMayEndInFiller() {
    byte[] file = twoWritesAndFiller();
    assertThat(JournalFormat.firstDamage(1, file, true)).isEqualTo(-1);
    assertThat(JournalFormat.firstDamage(1, file, false)).isEqualTo(file.length - FILLER_BYTES);
  }

  @Test
  void everyFlippedByteIsDamageEvenInTheLastWriteOrTheFiller() {
    byte[] file = twoWritesAndFiller();
    for (int at = 0; at < file.length; at++) {
      byte[] flipped = file.clone();
      flipped[at] ^= (byte) 0xFF;
      assertThat(JournalFormat.firstDamage(1, flipped, true)).as("byte %d", at).isBetween(0, at);
    }
  }

  @Test
  void anySectorsOfTheLastWriteMayBeUnwrittenButNoneMayBeZeroed() {
    byte[] file = twoWritesAndFiller();
    int synced = JournalFormat.scan(1, 0, file).getLast().synced();
    int sectors = (file.length - FILLER_BYTES - 1) / SECTOR - synced / SECTOR + 1;
    for (int missing = 1; missing < 1 << sectors; missing++) {
      byte[] torn = withSectors(file, synced, missing, JournalFormat.FILLER);
      assertThat(JournalFormat.firstDamage(1, torn, true)).isEqualTo(-1);
      assertThat(JournalFormat.untornEnd(JournalFormat.scan(1, 0, torn)))
          .isBetween(synced, Arrays.mismatch(file, torn));
      assertThat(JournalFormat.firstDamage(1, withSectors(file, synced, missing, (byte) 0), true))
          .isGreaterThanOrEqualTo(synced);
    }
  }

  @Test
  void anUnwrittenSectorOfAnEarlierWriteIsDamage() {
    byte[] file = withSectors(twoWritesAndFiller(), SECTOR, 1, JournalFormat.FILLER);
    assertThat(JournalFormat.firstDamage(1, file, true)).isZero();
  }

  /** Fills sectors from an offset on, one for each bit that is set. */
  private static byte[] withSectors(byte[] file, int from, int bits, byte content) {
    byte[] changed = file.clone();
    for (int at = from; at < file.length; at++) {
      if ((bits >> (at / SECTOR - from / SECTOR) & 1) == 1) {
        changed[at] = content;
      }
    }
    return changed;
  }

  private static byte[] twoWritesAndFiller() {
    ByteWriter file = new ByteWriter();
    Frame frame = Rig.frame(1, 1, "x".repeat(1000));
    LogRecord record =
        LogRecord.of(Mark.ORIGIN, new Batch(List.of(frame), new Position(1, 1, true)));
    for (int writes = 0; writes < 2; writes++) {
      ByteWriter write = new ByteWriter();
      JournalFormat.write(write, 1, file.size(), 0, new Entry.Logged(record, Mark.ORIGIN));
      JournalFormat.write(write, 1, file.size(), 0, new Entry.Logged(record, Mark.ORIGIN));
      file.writeRaw(write.toArray());
    }
    for (int i = 0; i < FILLER_BYTES; i++) {
      file.writeByte(JournalFormat.FILLER);
    }
    return file.toArray();
  }
}
