package dev.varve.audit.restore;

import static dev.varve.audit.PassingFaults.patiently;

import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.db.TieredDb;
import dev.varve.index.root.Catalog;
import dev.varve.index.root.StoredDatabase;
import dev.varve.index.root.StoredReader;
import dev.varve.index.run.RunConfig;
import dev.varve.model.Batch;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.ErrorCode;
import dev.varve.model.IdRanges;
import dev.varve.model.Ids;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.model.codec.Codec;
import dev.varve.quorum.QuorumClient;
import dev.varve.quorum.protocol.LogConfig;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.storage.LogWriter;
import dev.varve.storage.RefReader;
import dev.varve.storage.Refs;
import dev.varve.storage.tail.GroupView;
import dev.varve.storage.tail.TailClient;
import java.util.UUID;

/**
 * Forks a database in its place, once the log group has gone on without something that it may have
 * held. Nobody can know how far the lost history went, so the database gets all that a restored one
 * has: a new identity, lost dates and ids of its own. The catalog changes last, and until then no
 * node of the new era opens the database, so this can be interrupted and run again.
 */
public final class Recovery {
  /** How a database ended, kept for a second try since the fork's own writes hide it. */
  private record End(UUID database, Position position, IdRanges ranges) {}

  private static final String END_REF = "varve/recovery-end";
  private static final Codec<End> END = Codec.of(End.class);

  private final Host admin;
  private final GroupView view;
  private final QuorumClient quorum;
  private final Refs refs;
  private final StoredReader stored;

  /** Takes a host with an operator's credentials. */
  public Recovery(Host admin, Cluster cluster) {
    this.admin = admin;
    this.view = GroupView.of(admin, cluster);
    this.quorum = new QuorumClient(admin, cluster, LogConfig.defaults());
    this.refs = quorum.refs();
    this.stored =
        StoredReader.of(admin, cluster, new TailClient(admin, cluster), RunConfig.defaults());
  }

  /** Tells whether the log has been recovered, and the database not forked since. Blocks. */
  public boolean isUnfinished() {
    RefReader.Ref ref = patiently(admin, () -> admin.await(refs.read(Catalog.REF)));
    return ref.version() > 0 && Catalog.decode(ref).root().database().era() < view.group().era();
  }

  /** Records the fork, and returns the new identity. Blocks, and needs a quorum that votes. */
  public DatabaseInfo finish() {
    return patiently(admin, this::fork);
  }

  private DatabaseInfo fork() {
    Catalog catalog = Catalog.decode(admin.await(refs.read(Catalog.REF)));
    DatabaseInfo parent = catalog.root().database();
    long era = view.group().era();
    if (parent.era() >= era) {
      return parent;
    }
    End end;
    long recoveredMicros;
    try (LogWriter writer = logAfter(catalog)) {
      Position reached = writer.start().max(catalog.root().indexed());
      end = firstSeen(parent, reached);
      recoveredMicros = Restore.settlePresent(admin, quorum, writer, reached);
    }
    long lastT = end.position.t();
    DatabaseInfo child =
        parent.recoveredAs(era, admin.random().nextInt(), end.position, recoveredMicros);
    set(IdRanges.REF, rangesAfter(end.ranges, lastT).encode());
    // An indexer may be at work, so the catalog is read at the last moment.
    RefReader.Ref ref = admin.await(refs.read(Catalog.REF));
    Catalog last = Catalog.decode(ref);
    requireWritten(
        last.root().database().equals(parent)
            && admin.await(
                refs.compareAndSet(Catalog.REF, ref.version(), last.forkedAs(child).encode())));
    return child;
  }

  /** What was given up of the tail may have been sealed, and then the log goes on after that. */
  private LogWriter logAfter(Catalog catalog) {
    long sealedT = catalog.log().lastT();
    LogWriter writer = admin.await(quorum.restoreLog(null));
    if (writer.start().t() >= sealedT) {
      return writer;
    }
    writer.close();
    Batch lastSealed = admin.await(stored.log(sealedT - 1, 1));
    writer = admin.await(quorum.restoreLog(lastSealed.frames().getFirst()));
    admin.await(writer.confirm());
    admin.await(quorum.log().trim(sealedT));
    return writer;
  }

  private End firstSeen(DatabaseInfo parent, Position reached) {
    RefReader.Ref ref = admin.await(refs.read(END_REF));
    End seen = ref.version() == 0 ? null : END.decode(ref.bytes());
    if (seen == null || !seen.database.equals(parent.id())) {
      seen =
          new End(
              parent.id(), reached, IdRanges.decode(admin.await(refs.read(IdRanges.REF)).bytes()));
    }
    End end = seen.position.t() == reached.t() ? seen : new End(parent.id(), reached, seen.ranges);
    set(END_REF, END.encode(end));
    return end;
  }

  private IdRanges rangesAfter(IdRanges given, long lastT) {
    StoredDatabase.Opened root = admin.await(stored.newest());
    Db indexed = new TieredDb(admin, root.runs(), stored::newestRuns, DbConfig.defaults()).latest();
    Inheritance found =
        new Inheritance(
            Math.max(indexed.nextFamily(), given.firstFamily()) - 1,
            Math.max(indexed.nextMember(Ids.SCHEMA_FAMILY), given.firstNamed()) - 1);
    stored.replay(root.root().indexed().t(), lastT, found::see);
    return found.ranges(admin.random());
  }

  private void set(String name, byte[] bytes) {
    long version = admin.await(refs.read(name)).version();
    requireWritten(admin.await(refs.compareAndSet(name, version, bytes)));
  }

  private static void requireWritten(boolean written) {
    if (!written) {
      throw new VarveException(ErrorCode.UNAVAILABLE, "the refs changed during the recovery");
    }
  }
}
