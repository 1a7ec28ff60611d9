package dev.varve.quorum.journal;

import dev.varve.quorum.protocol.Damage;
import dev.varve.quorum.protocol.LogRecord;
import dev.varve.quorum.protocol.Mark;
import dev.varve.quorum.protocol.Registers.Register;
import dev.varve.quorum.protocol.Registers.Value;
import dev.varve.storage.tail.Group;
import java.util.Map;
import java.util.UUID;

/** What a journal holds. Each file opens with every ref's values, a state and a watermark. */
sealed interface Entry {
  /** A record, which displaces any that followed the one that it names. */
  record Logged(LogRecord record, Mark committed) implements Entry {}

  /** A value of a ref. It is written before the first state that refers to it. */
  record Stored(Value value) implements Entry {}

  /**
   * Everything but the records and the values. The last one counts.
   *
   * @param base the end of what has been dropped from the log
   */
  record State(
      UUID database,
      Group group,
      Map<String, Long> incarnations,
      long promised,
      Mark base,
      long trimmedT,
      Map<String, Register> refs,
      Damage damage)
      implements Entry {}
}
