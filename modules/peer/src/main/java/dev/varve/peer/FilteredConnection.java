package dev.varve.peer;

import dev.varve.api.Basis;
import dev.varve.api.Bookmark;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.Export;
import dev.varve.api.ExportRequest;
import dev.varve.api.Import;
import dev.varve.api.ImportWriter;
import dev.varve.api.PeerStatus;
import dev.varve.api.Sender;
import dev.varve.api.Subscription;
import dev.varve.api.Transaction;
import dev.varve.db.Db;
import dev.varve.db.PastHolders;
import dev.varve.db.memory.Allowance;
import dev.varve.db.rights.Rights;
import dev.varve.model.ConflictException;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.model.TxRequest;
import dev.varve.model.TxResult;
import dev.varve.model.VarveException;
import dev.varve.model.Viewer;
import dev.varve.model.merkle.Checkpoint;
import dev.varve.runtime.Host;
import dev.varve.tx.protocol.TxProtocol;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A connection as one viewer may use it. Every HTTP call goes through one. Thread-safe. */
public final class FilteredConnection implements Connection {
  private final Connection whole;
  private final Viewer viewer;
  private volatile boolean hasFiltered;

  public FilteredConnection(Connection whole, Viewer viewer) {
    this.whole = whole;
    this.viewer = viewer;
  }

  /** Tells whether a policy applied to any value that this has given. */
  public boolean hasFiltered() {
    return hasFiltered;
  }

  /** Tells whether the peer knows of a policy, without waiting for its own writes. Never fails. */
  public boolean hasPolicy() {
    return whole instanceof Peer peer && peer.hasPolicy();
  }

  /**
   * Adds to the answer to an inquiry how long ago its key was refused, so that a client can tell
   * whether that was before its own call. Takes how long the inquiry has been here. Blocks.
   */
  public ConflictException dated(ConflictException answer, String key, long waitedMicros) {
    ConflictException.Detail detail = answer.detail();
    return whole instanceof Peer peer
            && detail.reason() == ConflictException.Reason.REFUSED_BEFORE
            && detail.actual() instanceof Long highest
            && highest >= 0
        ? new ConflictException(
            answer.getMessage(),
            detail,
            peer.age(new TxProtocol.Refused(key, highest), waitedMicros))
        : answer;
  }

  @Override
  public Connection as(Viewer other) {
    throw forbidden("act as " + other.name());
  }

  @Override
  public Database db() {
    return db(Basis.NEWEST);
  }

  @Override
  public Database db(Basis basis) {
    Database db = whole instanceof Peer peer ? opened(peer, basis) : whole.db(basis).as(viewer);
    if (db.isFiltered()) {
      hasFiltered = true;
    }
    return db;
  }

  /**
   * As {@link #db(Basis)}, for a read of many steps. Its rights are not taken again when their
   * lease ends: its reads then fail, if those may have changed.
   */
  public Database withFixedRights(Basis basis) {
    return ((PeerDatabase) db(basis)).fixed();
  }

  /** A scan that is read in batches, by one thread at a time, until one fails. */
  public interface Batches {
    /**
     * Walks about so many bytes of datoms, and adds those that show. Returns the bytes walked,
     * which are fewer only at the end.
     */
    long read(long bytes, List<Datom> batch);
  }

  /**
   * As {@link Database#datoms}, but the time limit and the rights' lease are checked once a batch.
   * So the caller must call {@link #requireRights} before it shows anything.
   */
  public static Batches batches(Database view, Scan scan) {
    return ((PeerDatabase) view).batches(scan);
  }

  /** Throws if what was read from a value {@link #withFixedRights} may no longer be shown. */
  public static void requireRights(Database fixed) {
    ((PeerDatabase) fixed).rights();
  }

  /** Tells whether two values of one viewer certainly have the same rights. */
  public static boolean haveSameRights(Database earlier, Database later) {
    Rights now = ((PeerDatabase) later).rights();
    return now == null || ((PeerDatabase) earlier).hasRights(now);
  }

  private Database opened(Peer peer, Basis basis) {
    long startNs = peer.host().nowNs();
    PeerDatabase db = (PeerDatabase) peer.db(basis);
    Duration left = basis.timeout().minusNanos(peer.host().nowNs() - startNs);
    return db.openedFor(viewer, left.isNegative() ? Duration.ZERO : left);
  }

  @Override
  public CompletableFuture<TxResult> transactFor(
      Sender sender, TxRequest request, Duration timeout) {
    return whole.transactFor(sender.withViewer(viewer), request, timeout);
  }

  @Override
  public TxResult transact(TxRequest request) {
    return peer().transact(Sender.SELF.withViewer(viewer), request);
  }

  @Override
  public TxResult transact(String edn) {
    return transact(Peer.operations(edn));
  }

  @Override
  public Import.Progress importAll(Import job) {
    throw forbidden("import");
  }

  @Override
  public ImportWriter openImport(String name) {
    throw forbidden("import");
  }

  @Override
  public Iterable<Transaction> log(@Nullable UUID database, long fromT, long toT) {
    Iterable<Transaction> all = whole.log(database, fromT, toT);
    PeerDatabase view = anyView();
    return () -> new FilteredLog(all.iterator(), view::rights, view::longAllowance, limit());
  }

  /** Opens a share of the memory of reads, for what a caller keeps of the log. */
  public Allowance allowance() {
    return anyView().longAllowance();
  }

  @Override
  public Subscription subscribe(Bookmark after, Consumer<Transaction> listener) {
    return peer().subscribe(this, after, listener);
  }

  @Override
  public Subscription subscribe(long afterT, Consumer<Transaction> listener) {
    return subscribe(peer().ownBookmark(afterT), listener);
  }

  /** An export claims to be complete, so it is given whole or not at all. */
  @Override
  public Export export(Basis basis, ExportRequest request) {
    return new TimeLimit(host(), basis.timeout()).read(() -> wholeExport(basis, request));
  }

  private Export wholeExport(Basis basis, ExportRequest request) {
    Rights before = rights();
    Object entity = request.entity();
    // The whole database would name the hidden holders of a lookup ref's value.
    Long seen = before == null || entity == null ? null : subject(basis, entity);
    Export export =
        whole.export(
            basis,
            seen == null
                ? request
                : new ExportRequest(seen, List.of(), request.since(), request.sinceRoot()));
    if (seen != null) {
      // The export's basis may be later, and the value may have passed on by then.
      subject(basis, Objects.requireNonNull(entity));
    }
    Rights rights = rights();
    if (rights != null && !export.frames().allMatch(frame -> isShown(frame, rights))) {
      throw mayNotExport();
    }
    return export;
  }

  @Override
  public DatabaseInfo info() {
    return whole.info();
  }

  @Override
  public Bookmark bookmark(long t) {
    return whole.bookmark(t);
  }

  @Override
  public Checkpoint checkpoint(Basis basis) {
    return whole.checkpoint(basis);
  }

  @Override
  public PeerStatus status() {
    return whole.status();
  }

  @Override
  public Map<String, Double> metrics() {
    return whole.metrics();
  }

  @Override
  public String metricsText() {
    return whole.metricsText();
  }

  @Override
  public void close() {}

  /** Any basis has the newest rights, and every database shares the first. */
  private PeerDatabase anyView() {
    return (PeerDatabase) db(Basis.NEWEST.asOf(0));
  }

  private @Nullable Rights rights() {
    return anyView().rights();
  }

  private long subject(Basis basis, Object entity) {
    Db seen = ((PeerDatabase) db(basis)).db();
    long e = PastHolders.only(seen, entity);
    if (e == Ids.NONE || !seen.history(Scan.entity(e, Scan.ANY), 0).hasNext()) {
      throw mayNotExport();
    }
    return e;
  }

  private static boolean isShown(Frame frame, Rights rights) {
    for (Frame.Cursor at = frame.cursor(); at.next(); ) {
      if (!rights.shows(at)) {
        return false;
      }
    }
    return true;
  }

  private TimeLimit limit() {
    return TimeLimit.usual(host());
  }

  /** A server may be given any connection, so reads do not take it for a peer. */
  private Host host() {
    return ((PeerDatabase) whole.db(Basis.NEWEST.asOf(0))).host();
  }

  private Peer peer() {
    return (Peer) whole;
  }

  private VarveException mayNotExport() {
    return new VarveException(
        ErrorCode.FORBIDDEN,
        "an export is never filtered, and this one is of nothing, or has facts that are hidden from "
            + viewer.name());
  }

  private VarveException forbidden(String what) {
    return new VarveException(
        ErrorCode.FORBIDDEN, "the view of " + viewer.name() + " cannot " + what);
  }
}
