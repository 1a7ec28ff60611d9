package dev.varve.audit.source;

import dev.varve.audit.HashedFile;
import dev.varve.index.root.Catalog;
import dev.varve.index.root.Root;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.Ids;
import dev.varve.model.VarveException;
import dev.varve.model.codec.Codec;
import dev.varve.quorum.journal.LogFiles;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Disk;
import dev.varve.runtime.Host;
import dev.varve.runtime.Loop;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import dev.varve.storage.access.AccessList;
import dev.varve.storage.access.AccessWatch;
import dev.varve.storage.tail.TailClient;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The little that a storage node keeps outside its journal, for when that is lost or the refs in it
 * are put back: what is revoked, the names that revocations depend on, and which database its
 * segments are of.
 *
 * <pre>
 * memo = "VMEM" version:u8 ({@link Content}, by {@link Codec#of}) sha256
 * </pre>
 *
 * <p>Version 1 ends before the names.
 */
public final class NodeMemo {
  /** Has a running node {@link #inspect} its file, and mend it. */
  public static final Rpc<Unit, LogFiles.Damaged> INSPECT =
      Rpc.restricted("memo.inspect", Unit.class, LogFiles.Damaged.class);

  public static final String PATH = "memo";

  private static final Logger LOG = LoggerFactory.getLogger(NodeMemo.class);
  private static final int MAGIC = 0x564D454D;
  private static final int VERSION = 2;
  private static final Codec<Content> CODEC = Codec.of(Content.class);
  private static final Duration SAVE_EVERY = Duration.ofMillis(250);
  private static final Duration ASK_EVERY = Duration.ofSeconds(2);
  private static final Duration CHECK_EVERY = Duration.ofMinutes(10);

  /**
   * What the file holds.
   *
   * @param database null until the node has seen a catalog
   * @param names those of providers, and the certificates that replace revoked ones
   */
  public record Content(
      UUID cluster,
      AccessList revoked,
      @Nullable DatabaseInfo database,
      boolean live,
      BackedUpAccess names) {}

  record Version1(
      UUID cluster, AccessList revoked, @Nullable DatabaseInfo database, boolean live) {}

  private final Host host;
  private final UUID cluster;
  private final AccessWatch access;
  private final TailClient tail;
  private final Loop loop;

  // These belong to the loop.
  private @Nullable DatabaseInfo database;
  private boolean live;
  private BackedUpAccess names;
  private @Nullable Content saved;

  private NodeMemo(Host host, Cluster cluster, AccessWatch access) {
    this.host = host;
    this.cluster = cluster.database();
    this.access = access;
    this.tail = new TailClient(host, cluster);
    this.loop = host.newLoop("memo");
    Content found = read(host.disk(), cluster.database());
    this.database = found.database;
    this.live = found.live;
    this.names = found.names;
    this.saved = found;
    access.revoke(found.revoked);
  }

  /**
   * Gives a watch the revocations on the disk, which blocks, and from then on keeps the file
   * current.
   */
  public static void keep(Host host, Cluster cluster, AccessWatch access) {
    NodeMemo memo = new NodeMemo(host, cluster, access);
    host.network().serve(INSPECT, (_, _) -> CompletableFuture.supplyAsync(memo::check, memo.loop));
    memo.loop.execute(memo::check);
    memo.loop.execute(memo::ask);
    memo.loop.execute(memo::askForNames);
    memo.loop.every(CHECK_EVERY, memo::check);
    memo.loop.every(SAVE_EVERY, memo::save);
  }

  /** A file that is missing, damaged or of another cluster says nothing. */
  public static Content read(Disk disk, UUID cluster) {
    Content nothing = new Content(cluster, AccessList.EMPTY, null, false, BackedUpAccess.NONE);
    try {
      Content found = decode(disk);
      return found.cluster.equals(cluster) ? found : nothing;
    } catch (IOException | VarveException _) {
      return nothing;
    }
  }

  /** Returns a sentence if the file is damaged. A node need not have one. */
  static List<String> inspect(Disk disk) {
    try {
      decode(disk);
      return List.of();
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (IOException e) {
      return List.of(PATH + " cannot be read: " + e);
    } catch (VarveException _) {
      return List.of(PATH + " is damaged");
    }
  }

  private static Content decode(Disk disk) throws IOException {
    HashedFile file = HashedFile.decode(PATH, disk.readAllUncached(PATH), MAGIC, VERSION);
    if (file.version() == 1) {
      Version1 old = Codec.of(Version1.class).decode(file.body());
      return new Content(old.cluster, old.revoked, old.database, old.live, BackedUpAccess.NONE);
    }
    return CODEC.decode(file.body());
  }

  private LogFiles.Damaged check() {
    List<String> damage = inspect(host.disk());
    saved = damage.isEmpty() ? read(host.disk(), cluster) : null;
    save();
    return new LogFiles.Damaged(damage);
  }

  /** The log shows the end of an import before the catalog does. */
  private void ask() {
    tail.peek(Catalog.REF)
        .thenAcceptBothAsync(
            tail.read(Ids.LIMIT, 0),
            (catalog, log) -> {
              Root root = Catalog.decode(catalog).root();
              // A member that lags may not have heard of a recovery.
              if (database == null || root.database().era() >= database.era()) {
                // A recovery may have lost the end of an import.
                live &= root.database().equals(database);
                live |= root.indexed().live() || log.end().live();
                database = root.database();
              }
            },
            loop)
        .whenCompleteAsync(
            (_, _) -> loop.schedule(database == null ? SAVE_EVERY : ASK_EVERY, this::ask), loop);
  }

  /** The watch's list has no provider that nodes refuse for want of a signature. */
  private void askForNames() {
    tail.peek(AccessList.REPLACEMENTS_REF)
        .thenAcceptAsync(
            replacements -> {
              AccessList accepted = Objects.requireNonNullElse(access.list(), AccessList.EMPTY);
              names = names.merge(BackedUpAccess.namesIn(accepted, replacements));
            },
            loop)
        .whenCompleteAsync((_, _) -> loop.schedule(ASK_EVERY, this::askForNames), loop);
  }

  private void save() {
    Content now = new Content(cluster, access.revocations(), database, live, names);
    if (!now.equals(saved)) {
      try {
        host.disk().replace(PATH, new HashedFile(VERSION, CODEC.encode(now)).encode(MAGIC));
        saved = now;
      } catch (IOException e) {
        // The disk's probe fails the node's health.
        LOG.debug("Cannot write {} yet: {}", PATH, e.toString());
      }
    }
  }
}
