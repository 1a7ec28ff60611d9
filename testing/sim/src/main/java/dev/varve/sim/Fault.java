package dev.varve.sim;

import java.util.Locale;

/** What the {@link Nemesis} can do. */
public enum Fault {
  KILL,
  STOP,
  PAUSE,
  /** Single threads wait, in every process, while the others run. */
  STALLS,
  ISOLATE,
  PARTITION,
  ONE_WAY_CUT,
  LOSS,
  DELAY,
  /** Keeps one node's messages, or those of one kind, and delivers them much later. */
  LATE_MESSAGES,
  LOST_REPLIES,
  POWER_LOSS,
  POWER_LOSS_EVERYWHERE,
  FULL_DISK,
  SLOW_DISK,
  FAILED_SYNC,
  FLIPPED_SEGMENT,
  FLIPPED_LOG,
  CLOCK_BACK,
  CLOCK_AHEAD,
  EMPTY_DISK,
  OLD_DISK,
  /** A node misses commits, another forgets them, and the writer and the third are then cut off. */
  OLD_DISK_THEN_NO_WRITER,
  /** A node restarts, and at first hears only from a writer that has been replaced. */
  RESTART_MEETS_DEPOSED_WRITER,
  /** A writer is replaced, and some peers and relays can still reach only it. */
  DEPOSED_WRITER_KEEPS_CLIENTS,
  /** A relay restarts with no file, an old one or a damaged one. */
  RELAY_FILE,
  HANDOVER,
  /** A storage node is lost for good, or retired while it runs, and an operator replaces it. */
  REPLACEMENT;

  /** Tells whether this can be done to a transactor alone. */
  public boolean canSpareStorage() {
    return switch (this) {
      case KILL, STOP, PAUSE, ISOLATE, CLOCK_BACK, HANDOVER -> true;
      default -> false;
    };
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
