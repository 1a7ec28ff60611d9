package dev.varve.audit;

import dev.varve.segments.SegmentFolder;
import dev.varve.storage.Block;
import dev.varve.storage.SegmentId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Gives a backup a sound copy of some segments, and remembers what it has done. Its calls block.
 */
final class PieceCopier {
  static final int AT_ONCE = 8;

  /** How many old pieces each backup rereads, so that rot is found before a restore finds it. */
  private static final int SAMPLED = 32;

  final Set<SegmentId> copied = ConcurrentHashMap.newKeySet();
  final AtomicLong copiedBytes = new AtomicLong();
  final Findings findings;
  private final DatabaseSource source;
  private final BackupPieces pieces;
  private final Set<SegmentId> sound = ConcurrentHashMap.newKeySet();

  PieceCopier(DatabaseSource source, BackupPieces pieces, Consumer<String> progress) {
    this.source = source;
    this.pieces = pieces;
    this.findings = new Findings(source.host, progress);
  }

  /**
   * Copies those that are missing or damaged.
   *
   * @param present the pieces that the backup has
   * @param checked the jobs that an earlier backup has checked. Only a sample of theirs is reread
   */
  void copy(
      List<SegmentId> wanted, Set<SegmentId> present, Set<SegmentId.Job> checked, int atOnce) {
    sound.retainAll(present);
    List<SegmentId> old = new ArrayList<>(wanted);
    old.removeIf(id -> !present.contains(id) || !checked.contains(id.job()) || sound.contains(id));
    Collections.shuffle(old, source.host.random());
    old.stream().skip(SAMPLED).forEach(sound::add);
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
