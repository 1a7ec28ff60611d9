package dev.varve.audit.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.varve.audit.source.BackupContents;
import dev.varve.audit.source.BackupPieces;
import dev.varve.audit.source.DatabaseSource;
import dev.varve.audit.verify.Findings;
import dev.varve.segments.SegmentFolder;
import dev.varve.storage.Block;
import dev.varve.storage.SegmentId;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives a backup a sound copy of some segments, and remembers what it has done. Its calls block.
 */
public final class PieceCopier {
  /** How many old pieces each backup rereads, so that rot is found before a restore finds it. */
  private static final int SAMPLED = 32;

  /** The manifest's ref that has the name of the last piece that was reread. */
  static final String CURSOR = "reread-up-to";

  final Set<SegmentId> copied = ConcurrentHashMap.newKeySet();
  final AtomicLong copiedBytes = new AtomicLong();
  final Findings findings;
  private final DatabaseSource source;
  private final BackupPieces pieces;
  private final Set<SegmentId> sound = ConcurrentHashMap.newKeySet();

  private String cursor;

  /** Rereads old pieces from where an earlier backup, if any, left off. */
  PieceCopier(
      DatabaseSource source,
      BackupPieces pieces,
      @Nullable BackupContents earlier,
      Consumer<String> progress) {
    this.cursor = earlier == null ? "" : new String(earlier.ref(CURSOR).bytes(), UTF_8);
    this.source = source;
    this.pieces = pieces;
    this.findings = new Findings(source.host, progress);
  }

  byte[] cursor() {
    return cursor.getBytes(UTF_8);
  }

  /**
   * Copies those that are missing or damaged.
   *
   * @param present the pieces that the backup has
   * @param checked the jobs that an earlier backup has checked. Only the next few of theirs are
   *     reread
   */
  void copy(
      List<SegmentId> wanted, Set<SegmentId> present, Set<SegmentId.Job> checked, int atOnce) {
    sound.retainAll(present);
    List<SegmentId> old = new ArrayList<>(wanted);
    old.removeIf(id -> !present.contains(id) || !checked.contains(id.job()) || sound.contains(id));
    NavigableMap<String, SegmentId> byName = new TreeMap<>();
    old.forEach(id -> byName.put(SegmentFolder.fileName(id), id));
    for (int i = 0; i < SAMPLED && !byName.isEmpty(); i++) {
      cursor = Objects.requireNonNullElse(byName.higherKey(cursor), byName.firstKey());
      byName.remove(cursor);
    }
    sound.addAll(byName.values());
    List<SegmentId> left = wanted.stream().filter(id -> !sound.contains(id)).toList();
    LongConsumer done = findings.stage("Copying or rereading", left.size(), "segments");
    source.forEach(
        left,
        atOnce,
        id -> {
          List<SegmentFolder.Copy> had =
              present.contains(id) ? pieces.inspect(List.of(id)) : List.of();
          if (had.isEmpty() || had.getFirst().hash() == null) {
            had.forEach(damaged -> findings.add(damaged.damage()));
            List<Block> blocks = source.reading(id.job(), () -> source.readAll(id));
            source.host.await(pieces.put(id, blocks));
            copied.add(id);
            copiedBytes.addAndGet(DatabaseSource.bytes(blocks));
          }
          sound.add(id);
          done.accept(1);
        });
  }
}
