package dev.varve.quorum.journal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.ByteWriter;
import dev.varve.quorum.protocol.LogRecord;
import dev.varve.quorum.protocol.Mark;
import org.junit.jupiter.api.Test;

class JournalFormatTest {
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
}
