package dev.varve.audit.source;

import dev.varve.index.log.SealedLog;
import dev.varve.index.log.StretchWriter;
import dev.varve.index.refusal.KeyTable;
import dev.varve.index.refusal.RefusalRefs;
import dev.varve.index.refusal.RefusedKey;
import dev.varve.model.Frame;
import dev.varve.model.Position;
import dev.varve.model.merkle.Frontier;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A backup's contents while they grow past their catalog. What the cluster holds only in its log
 * group is sealed into pieces of the backup's own, so that it need not wait for an indexer.
 *
 * @param sealedKeys the refused keys that were only in refs, and that the contents are known to
 *     have
 */
public record BackupTail(BackupContents contents, Set<RefusedKey> sealedKeys) {
  public BackupTail(BackupContents contents) {
    this(contents, Set.of());
  }

  /** Adds the transactions that {@code replay} hands over, which reach {@code end}. */
  public BackupTail plusLog(
      Function<Frontier, StretchWriter> writer, Position end, Consumer<Consumer<Frame>> replay) {
    SealedLog log = contents.log();
    if (end.t() > log.lastT()) {
      StretchWriter out = writer.apply(log.tree());
      replay.accept(out::add);
      log =
          new SealedLog(
              Stream.concat(log.stretches().stream(), Stream.of(out.finish())).toList(),
              out.tree());
    }
    return new BackupTail(
        new BackupContents(contents.refs(), log, contents.end().max(end), contents.refusals()),
        sealedKeys);
  }

  /** Adds the later stretches of the same history, one of which must start where this ends. */
  public BackupTail plusStretchesOf(BackupContents other) {
    SealedLog own = contents.log();
    SealedLog log =
        other.log().lastT() <= own.lastT()
            ? own
            : new SealedLog(
                Stream.concat(
                        own.stretches().stream(),
                        other.log().stretches().stream().filter(s -> s.afterT() >= own.lastT()))
                    .toList(),
                other.log().tree());
    return new BackupTail(
        new BackupContents(
            contents.refs(), log, contents.end().max(other.end()), contents.refusals()),
        sealedKeys);
  }

  /** Adds refused keys, whose tables have been copied. */
  public BackupTail plusRefusals(
      DatabaseSource source, BackupPieces pieces, RefusalRefs.Snapshot refused) {
    Set<KeyTable> tables = new LinkedHashSet<>(contents.refusals());
    tables.addAll(refused.tables());
    List<RefusedKey> keys =
        refused.journal().stream().filter(key -> !sealedKeys.contains(key)).toList();
    if (!keys.isEmpty()) {
      KeyTable table = KeyTable.plan(source.host.secrets(), keys.size(), KeyTable.KEYS_PER_PART);
      table
          .segments()
          .forEach(id -> source.host.await(pieces.put(id, table.encode(id.part(), keys))));
      tables.add(table);
    }
    return new BackupTail(
        new BackupContents(contents.refs(), contents.log(), contents.end(), List.copyOf(tables)),
        new HashSet<>(refused.journal()));
  }

  /** Adds tables that every later manifest is to keep. */
  public BackupTail inheriting(List<KeyTable> tables) {
    List<KeyTable> all =
        Stream.concat(contents.refusals().stream(), tables.stream()).distinct().toList();
    return new BackupTail(
            new BackupContents(contents.refs(), contents.log(), contents.end(), all), sealedKeys)
        .withRef(
            BackupContents.Inherited.REF,
            BackupContents.Inherited.CODEC.encode(new BackupContents.Inherited(tables)));
  }

  public BackupTail withRef(String name, byte[] value) {
    Map<String, byte[]> refs = new TreeMap<>(contents.refs());
    refs.put(name, value);
    return new BackupTail(
        new BackupContents(refs, contents.log(), contents.end(), contents.refusals()), sealedKeys);
  }
}
