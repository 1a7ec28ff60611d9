package dev.varve.audit.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.varve.audit.store.ObjectStore;
import dev.varve.audit.store.PatientStore;
import dev.varve.index.log.Stretch;
import dev.varve.index.refusal.KeyTable;
import dev.varve.index.refusal.RefusalRefs;
import dev.varve.index.root.Catalog;
import dev.varve.index.run.RunRef;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.model.codec.Codec;
import dev.varve.model.merkle.Frontier;
import dev.varve.model.merkle.Hash;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.segments.SegmentFolder;
import dev.varve.storage.Block;
import dev.varve.storage.LogTail;
import dev.varve.storage.SegmentId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A backup, which is only read. */
public final class BackupSource extends DatabaseSource {
  private record Pieces(BackupPieces pieces, Set<SegmentId.Job> jobs) implements Holder {
    @Override
    public String name() {
      return "the backup";
    }

    @Override
    public List<String> damage() {
      return List.of();
    }

    @Override
    public @Nullable LogTail tail() {
      return null;
    }

    /** What an interrupted backup left behind is no part of this one. */
    @Override
    public List<SegmentId> segments() {
      return pieces.list().stream().filter(id -> jobs.contains(id.job())).toList();
    }

    @Override
    public List<SegmentFolder.Copy> inspect(List<SegmentId> ids) {
      return pieces.inspectOnce(ids);
    }
  }

  public final BackupContents contents;
  private final BackupPieces pieces;
  private final List<String> manifestDamage;

  private final UnlistedLog later;
  private final AccessCopies revocations;

  /** The backup that this is a part of, if any. */
  private final @Nullable BackupSource cutFrom;

  /** Opens the newest backup in a store, with any log that follows its manifest. */
  public static BackupSource of(Host host, ObjectStore store) {
    List<String> damage = new ArrayList<>();
    ObjectStore patient = store.isLocked() ? store : new PatientStore(host, store);
    BackupManifest newest = BackupManifest.newest(patient, damage::add);
    BackupContents contents = newest == null ? null : newest.contents();
    if (newest == null || contents == null) {
      throw VarveException.invalid(
          "this is not a finished backup: nothing in \""
              + BackupManifest.FOLDER
              + "\" says that it is");
    }
    BackupPieces pieces = new BackupPieces(host, patient, contents.catalog().root().database());
    // Revocations are stored before the log that follows them, so they are read after it.
    UnlistedLog later = UnlistedLog.after(contents, host, pieces, Set.of());
    return new BackupSource(
        host,
        contents,
        pieces,
        damage,
        later,
        AccessCopies.in(patient, newest.database(), contents),
        null);
  }

  /** Holds just these contents. */
  public BackupSource(Host host, BackupContents contents, BackupPieces pieces) {
    this(
        host,
        contents,
        pieces,
        List.of(),
        new UnlistedLog(contents.chain(host, pieces), List.of(), null),
        new AccessCopies(pieces.store, contents.catalog().root().database().stored().id()),
        null);
  }

  private BackupSource(
      Host host,
      BackupContents contents,
      BackupPieces pieces,
      List<String> manifestDamage,
      UnlistedLog later,
      AccessCopies revocations,
      @Nullable BackupSource cutFrom) {
    super(
        host, later.chain(), name -> CompletableFuture.completedFuture(contents.ref(name)), pieces);
    this.contents = contents;
    this.pieces = pieces;
    this.manifestDamage = manifestDamage;
    this.later = later;
    this.revocations = revocations;
    this.cutFrom = cutFrom;
  }

  /** Returns the identity in the cluster file of the database that was backed up. */
  public UUID database() {
    return contents.catalog().root().database().stored().id();
  }

  /** Returns what had been revoked by the backup's end. */
  public BackedUpAccess access() {
    return revocations.with(BackedUpAccess.of(contents::ref));
  }

  /**
   * Returns this backup without its damaged indexes, log and tables of refused keys. Its catalog
   * ends before the first of them, and its log at the first transaction that no sound piece has.
   */
  public BackupSource soundPart() {
    Catalog whole = contents.catalog();
    Set<Long> sealed =
        whole.log().stretches().stream()
            .takeWhile(stretch -> damageIn(stretch::segments).isEmpty())
            .map(Stretch::lastT)
            .collect(Collectors.toSet());
    long indexedT =
        whole.root().runs().stream()
            .takeWhile(run -> damageIn(() -> segmentsOf(run)).isEmpty())
            .map(RunRef::lastT)
            .filter(sealed::contains)
            .reduce(0L, Math::max);
    // That is where a stretch ends, so nothing is written.
    Catalog cut = CatalogPrefix.upTo(indexedT, whole, this, (_, _) -> Unit.done());
    Map<String, byte[]> refs = new TreeMap<>(contents.refs());
    refs.put(Catalog.REF, cut.encode());
    Position start = cut.root().indexed().max(Position.start(acknowledged().live()));
    List<KeyTable> tables = refusalTables();
    Optional<String> unread =
        tables.stream().flatMap(table -> damageIn(table::segments).stream()).findFirst();
    if (unread.isPresent()) {
      refs.put(BackupContents.UNREAD_REFUSALS, unread.get().getBytes(UTF_8));
      // Those of earlier manifests may have the same keys.
      tables =
          UnlistedLog.wholeTables(new LinkedHashSet<>(pieces.list())).stream()
              .filter(table -> damageIn(table::segments).isEmpty())
              .toList();
    }
    BackupContents sound = new BackupContents(refs, cut.log(), start, tables);
    Set<SegmentId.Job> shared = UnlistedLog.jobsUpTo(contents.end().t(), pieces.store);
    shared.addAll(contents.jobs());
    UnlistedLog rest = UnlistedLog.after(sound, host, pieces, shared);
    String gap =
        rest.chain().end().t() < lastT()
            ? "its log after t = " + rest.chain().end().t() + " is damaged"
            : later.gap();
    return new BackupSource(
        host,
        sound,
        pieces,
        manifestDamage,
        new UnlistedLog(rest.chain(), List.of(), gap),
        revocations,
        this);
  }

  /** Returns what {@link #asPinned} takes. */
  public byte[] pin() {
    return Codec.of(BackupContents.class).encode(contents);
  }

  /** Returns this backup with the catalog of an earlier manifest, and all the log since. */
  public BackupSource asPinned(byte[] pin) {
    BackupContents earlier = Codec.of(BackupContents.class).decode(pin);
    if (Arrays.equals(pin, pin())
        || !earlier.catalog().root().database().equals(contents.catalog().root().database())) {
      return this;
    }
    if (!pieces.list().stream()
        .map(SegmentId::job)
        .collect(Collectors.toSet())
        .containsAll(earlier.jobs())) {
      throw VarveException.invalid(
          "the backup no longer has all that this restore began with: restore into a new directory");
    }
    UnlistedLog since = UnlistedLog.after(earlier, host, pieces, Set.of());
    if (since.chain().tree().equals(later.chain().tree())) {
      since.chain().settle(acknowledged());
    }
    // Keys may have been refused though no log was added.
    List<KeyTable> refused =
        Stream.concat(since.refusals().stream(), refusalTables().stream())
            .distinct()
            .filter(table -> !earlier.refusals().contains(table))
            .toList();
    return new BackupSource(
        host,
        earlier,
        pieces,
        manifestDamage,
        new UnlistedLog(since.chain(), refused, since.gap()),
        revocations,
        this);
  }

  /** Returns text that tells this backup from any other that a restore could mix it up with. */
  public String fingerprint() {
    return Hash.of(contents.ref(Catalog.REF).bytes()) + "-" + contents.log().tree().root();
  }

  /**
   * Returns a warning if the newest manifest has no copy. A first backup that was killed just
   * before its last put looks the same, so this is not counted as damage.
   */
  public Optional<String> missingCopy() {
    return missingCopy(pieces.store);
  }

  public static Optional<String> missingCopy(ObjectStore store) {
    if (!BackupManifest.generations(store, BackupManifest.COPIES).isEmpty()
        || store.list("").contains(BackupManifest.OLD_COPY)
        || BackupManifest.generations(store).isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        "The backup's folder \""
            + BackupManifest.COPIES
            + "\" has no copy of its newest manifest, so the loss of that might not show. The next backup writes one");
  }

  /** Returns a warning if the backup has transactions that no manifest lists. */
  public Optional<String> unlistedLog() {
    long listedT = contents.end().t();
    return lastT() == listedT
        ? Optional.empty()
        : Optional.of(
            ("The newest manifest ends at t = %d, but the store has log up to t = %d, which counts too. Unless a"
                    + " backup is running or was interrupted there, manifests have been lost")
                .formatted(listedT, lastT()));
  }

  /** Says what shows that it once went further than it does, if anything. */
  public Optional<String> gap() {
    return Optional.ofNullable(later.gap());
  }

  /** Returns how far the database is known to have got, even in log that cannot be restored. */
  public Position reached() {
    Position own = gap().isPresent() ? later.chain().lastSeen() : acknowledged();
    return cutFrom == null ? own : own.max(cutFrom.reached());
  }

  /** Says what it is known or feared to have lost of its log, revocations and refusals. */
  public List<String> losses() {
    return Stream.of(gap(), lostRevocations(), contents.unreadRefusals())
        .flatMap(Optional::stream)
        .toList();
  }

  private Optional<String> lostRevocations() {
    return revocations.loss(contents, lastT() > contents.end().t());
  }

  /** A restore can do without one copy of a file, and an operator may accept a loss. */
  @Override
  public List<String> disagreements() {
    List<String> all = new ArrayList<>(manifestDamage);
    revocations.damage(contents).filter(_ -> lostRevocations().isEmpty()).ifPresent(all::add);
    all.addAll(losses());
    return all;
  }

  @Override
  public List<KeyTable> refusalTables() {
    return Stream.concat(contents.refusals().stream(), later.refusals().stream()).toList();
  }

  @Override
  public RefusalRefs.Snapshot refusals() {
    return new RefusalRefs.Snapshot(List.of(), refusalTables());
  }

  @Override
  public long lastT() {
    return acknowledged().t();
  }

  @Override
  public Position acknowledged() {
    return later.chain().end();
  }

  @Override
  public List<Holder> holders() {
    Set<SegmentId.Job> jobs = contents.jobs();
    later.refusals().forEach(table -> jobs.add(table.job()));
    return List.of(new Pieces(pieces, jobs));
  }

  @Override
  public int copies() {
    return 1;
  }

  @Override
  public List<Block> readAll(SegmentId id) {
    return pieces.readAll(id);
  }

  @Override
  public @Nullable Frontier recordedTree() {
    return later.chain().tree();
  }
}
