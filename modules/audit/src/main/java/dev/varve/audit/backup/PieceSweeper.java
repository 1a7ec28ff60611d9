package dev.varve.audit.backup;

import dev.varve.audit.source.BackupPieces;
import dev.varve.audit.source.DatabaseSource;
import dev.varve.audit.source.LogChain;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.storage.SegmentId;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Deletes the pieces of a backup that no restore can need. For one thread, which it blocks. */
final class PieceSweeper {
  private final DatabaseSource source;
  private final BackupPieces pieces;

  /** The last transaction in each piece of the log that it found without a manifest. */
  private final Map<SegmentId, Long> ends = new HashMap<>();

  PieceSweeper(DatabaseSource source, BackupPieces pieces) {
    this.source = source;
    this.pieces = pieces;
  }

  /**
   * Spares what is about to be named, what a manifest names, and what a restore would take as a
   * manifest's {@link UnlistedLog}.
   */
  void sweep(List<SegmentId> listed, Set<SegmentId.Job> needed, ManifestWriter.Use use) {
    Set<SegmentId> unnamed = new LinkedHashSet<>(listed);
    unnamed.removeIf(id -> needed.contains(id.job()) || use.jobs().contains(id.job()));
    ends.keySet().retainAll(unnamed);
    Predicate<SegmentId> neverNamed = id -> !use.expired().contains(id.job());
    if (use.oldestT() != Long.MAX_VALUE
        && unnamed.removeIf(neverNamed.and(id -> lastT(id) > use.oldestT()))) {
      unnamed.removeIf(neverNamed.and(id -> id.job().holdsRefusals()));
    }
    source.forEach(List.copyOf(unnamed), DatabaseSource.AT_ONCE, pieces::delete);
  }

  /** Returns 0 for a piece that is damaged, or is not of the log. */
  private long lastT(SegmentId id) {
    try {
      return LogChain.holdsLog(id.job())
          ? ends.computeIfAbsent(id, _ -> LogChain.Part.of(id, pieces.readAll(id)).lastT())
          : 0;
    } catch (VarveException e) {
      if (e.code() != ErrorCode.CORRUPT) {
        throw e;
      }
      return 0;
    }
  }
}
