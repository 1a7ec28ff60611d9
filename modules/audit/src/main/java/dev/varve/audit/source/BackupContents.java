package dev.varve.audit.source;

import dev.varve.index.log.SealedLog;
import dev.varve.index.refusal.KeyTable;
import dev.varve.index.root.Catalog;
import dev.varve.model.Position;
import dev.varve.model.codec.Codec;
import dev.varve.runtime.Host;
import dev.varve.storage.RefReader;
import dev.varve.storage.SegmentId;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The database that a backup holds.
 *
 * @param refs the catalog, and any other ref that is kept, as storage has them
 * @param log the catalog's sealed log, and then the backup's own stretches of later transactions.
 *     Their jobs have epoch 0, which no indexer uses
 * @param refusals the keys that were refused
 */
public record BackupContents(
    Map<String, byte[]> refs, SealedLog log, Position end, List<KeyTable> refusals) {
  /** Those of its tables of refused keys that the cluster may lack, as a ref of its own. */
  record Inherited(List<KeyTable> tables) {
    static final String REF = "inherited-refusals";
    static final Codec<Inherited> CODEC = Codec.of(Inherited.class);
  }

  /**
   * This ref says that a recovered database's later pieces all have its identity in their names.
   */
  public static final String PREFIXED = "prefixed-pieces";

  /** This ref has the reason why some of the cluster's refused keys could not be copied, if any. */
  public static final String UNREAD_REFUSALS = "unread-refusals";

  /** This ref says that the access list shows whether rights were ever enabled. */
  public static final String TELLS_OF_RIGHTS = "access-tells-of-rights";

  /** Returns what a catalog alone holds. */
  public static BackupContents of(Catalog catalog) {
    return new BackupContents(
        Map.of(Catalog.REF, catalog.encode()), catalog.log(), catalog.root().indexed(), List.of());
  }

  public RefReader.Ref ref(String name) {
    byte[] bytes = refs.get(name);
    return bytes == null ? new RefReader.Ref(0, new byte[0]) : new RefReader.Ref(1, bytes);
  }

  public Catalog catalog() {
    return Catalog.decode(ref(Catalog.REF));
  }

  public List<KeyTable> inherited() {
    byte[] bytes = refs.get(Inherited.REF);
    return bytes == null ? List.of() : Inherited.CODEC.decode(bytes).tables;
  }

  public Optional<String> unreadRefusals() {
    return Optional.of(new String(ref(UNREAD_REFUSALS).bytes(), StandardCharsets.UTF_8))
        .filter(why -> !why.isEmpty())
        .map(why -> "the backup may lack some refused keys, which could then commit: " + why);
  }

  public LogChain chain(Host host, BackupPieces pieces) {
    return new LogChain(host, pieces, pieces::readAll, log, end);
  }

  public Set<SegmentId.Job> jobs() {
    Set<SegmentId.Job> jobs = DatabaseSource.jobs(catalog());
    log.stretches().forEach(stretch -> jobs.add(stretch.job()));
    refusals.forEach(table -> jobs.add(table.job()));
    return jobs;
  }
}
