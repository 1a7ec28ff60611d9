package dev.varve.audit.source;

import dev.varve.audit.store.ObjectStore;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Hash;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.segments.SegmentFolder;
import dev.varve.storage.Block;
import dev.varve.storage.BlockRequest;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentReader;
import dev.varve.storage.SegmentReader.Priority;
import dev.varve.storage.segment.BlockDirectory;
import dev.varve.storage.segment.SegmentFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The segments of a backup. Each is fetched whole, since a request to an object store costs as much
 * as megabytes do. Thread-safe. Its calls block, and their futures are complete when they return.
 *
 * <p>A recovered database stores its pieces as {@code IDENTITY.NAME.seg}, and reads those that it
 * lacks under its ancestors' names. It gives numbers again that its parent gave, so only the name
 * tells whose log a piece has, however late a put arrives.
 */
public final class BackupPieces implements SegmentReader {
  public static final String FOLDER = "pieces";

  /** What the names of a database that has never been recovered begin with. */
  private static final String NO_PREFIX = "";

  private static final Pattern PREFIXED =
      Pattern.compile("(\\p{XDigit}{8}(?:-\\p{XDigit}{4}){4}\\p{XDigit}{8}\\.)(.+\\.seg)");
  private static final long CACHE_BYTES = Math.min(1L << 30, Runtime.getRuntime().maxMemory() / 8);

  /** A file that has been checked. */
  private record Piece(byte[] file, SegmentFile.Head head) {
    SegmentFolder.Copy asCopy(SegmentId id) {
      return new SegmentFolder.Copy(id, file.length, Hash.of(file), "");
    }
  }

  private final Host host;
  public final ObjectStore store;
  private final UUID database;

  /** The identity that the database had before any recovery. */
  private final UUID first;

  /** Its own, and then those of its ancestors, the nearest first. */
  private final List<String> prefixes;

  private final Map<SegmentId, CompletableFuture<Piece>> fetching = new ConcurrentHashMap<>();

  /** The files that were sound when they were fetched. */
  private final Map<SegmentId, SegmentFolder.Copy> sound = new ConcurrentHashMap<>();

  // Guarded by this.
  private final LinkedHashMap<SegmentId, Piece> recent = new LinkedHashMap<>(16, 0.75f, true);
  private long recentBytes;

  public BackupPieces(Host host, ObjectStore store, DatabaseInfo owner) {
    this(
        host,
        store,
        owner.stored().id(),
        recoveries(owner).map(DatabaseInfo.Fork::parent).reduce(owner.id(), (_, older) -> older),
        Stream.concat(Stream.of(owner.id()), recoveries(owner).map(DatabaseInfo.Fork::parent))
            .toList());
  }

  private BackupPieces(Host host, ObjectStore store, UUID database, UUID first, List<UUID> owners) {
    this.host = host;
    this.store = store;
    this.database = database;
    this.first = first;
    this.prefixes = owners.stream().map(id -> id.equals(first) ? NO_PREFIX : id + ".").toList();
  }

  /** Returns the forks since a database was created or restored, the latest first. */
  static Stream<DatabaseInfo.Fork> recoveries(DatabaseInfo owner) {
    List<DatabaseInfo.Fork> forks = owner.forks();
    return forks.subList(owner.stored().forks().size(), forks.size()).reversed().stream();
  }

  /** Returns only the pieces that one database has stored itself. */
  BackupPieces storedBy(UUID owner) {
    return new BackupPieces(host, store, database, first, List.of(owner));
  }

  /**
   * The pieces in the store, by who stored them.
   *
   * @param inherited those of its ancestors
   * @param unprefixed those of a database that had never been recovered, or of a release up to
   *     0.5.0
   * @param others the databases that have pieces there, and are neither this nor an ancestor
   */
  public record Listing(
      Set<SegmentId> own, Set<SegmentId> inherited, Set<SegmentId> unprefixed, Set<UUID> others) {
    public List<SegmentId> readable() {
      return Stream.concat(own.stream(), inherited.stream()).distinct().toList();
    }

    /** Returns its own, and those of its ancestors' that are known to be of the same history. */
    public Set<SegmentId> ownOr(Predicate<SegmentId> shared) {
      return Stream.concat(own.stream(), inherited.stream().filter(shared))
          .collect(Collectors.toCollection(LinkedHashSet::new));
    }
  }

  public Listing listing() {
    Listing found =
        new Listing(new LinkedHashSet<>(), new LinkedHashSet<>(), new HashSet<>(), new TreeSet<>());
    for (String name : store.list(FOLDER)) {
      Matcher parts = PREFIXED.matcher(name);
      String prefix = parts.matches() ? parts.group(1) : NO_PREFIX;
      SegmentId id = SegmentFolder.parse(name.substring(prefix.length()));
      if (id != null && !prefixes.contains(prefix)) {
        found.others.add(
            prefix.equals(NO_PREFIX) ? first : UUID.fromString(prefix.replace(".", "")));
      } else if (id != null) {
        (prefix.equals(prefixes.getFirst()) ? found.own : found.inherited).add(id);
        if (prefix.equals(NO_PREFIX)) {
          found.unprefixed.add(id);
        }
      }
    }
    return found;
  }

  public List<SegmentId> list() {
    return listing().readable();
  }

  /** Deletes what interrupted puts left behind, so none may be under way. */
  public void deleteDrafts() {
    store.list(FOLDER).stream()
        .filter(name -> name.endsWith(".tmp"))
        .forEach(name -> store.delete(FOLDER + "/" + name));
  }

  /** Stores a piece, unless a sound one has its name. */
  public CompletableFuture<Unit> put(SegmentId id, List<Block> blocks) {
    forget(id);
    sound.remove(id);
    byte[] file = new SegmentFile(database, id).encode(blocks);
    String path = paths(id).getFirst();
    if (!store.putIfAbsent(path, file) && !isSound(id)) {
      store.put(path, file);
    }
    return Unit.done();
  }

  /** Fetches the file anew. */
  public boolean isSound(SegmentId id) {
    return inspect(List.of(id)).stream().anyMatch(copy -> copy.hash() != null);
  }

  public void delete(SegmentId id) {
    forget(id);
    sound.remove(id);
    paths(id).forEach(store::delete);
  }

  /** Fetches these files anew, and checks every byte. Those that are absent are left out. */
  public List<SegmentFolder.Copy> inspect(List<SegmentId> ids) {
    List<SegmentFolder.Copy> copies = new ArrayList<>();
    for (SegmentId id : ids) {
      try {
        Piece piece = fetch(id);
        if (piece != null) {
          copies.add(piece.asCopy(id));
        }
      } catch (VarveException e) {
        if (e.code() != ErrorCode.CORRUPT) {
          throw e;
        }
        copies.add(new SegmentFolder.Copy(id, 0, null, String.valueOf(e.getMessage())));
      }
    }
    return copies;
  }

  /** As {@link #inspect}, but fetches none that an earlier read has found sound. */
  public List<SegmentFolder.Copy> inspectOnce(List<SegmentId> ids) {
    List<SegmentFolder.Copy> copies = new ArrayList<>();
    for (SegmentId id : ids) {
      SegmentFolder.Copy known = sound.get(id);
      copies.addAll(known != null ? List.of(known) : inspect(List.of(id)));
    }
    return copies;
  }

  public List<Block> readAll(SegmentId id) {
    return blocks(id, new byte[0], null, 0, Integer.MAX_VALUE).blocks();
  }

  @Override
  public CompletableFuture<List<BlockRequest.Reply>> read(
      List<BlockRequest> requests, Priority priority) {
    return Unit.done()
        .thenApply(_ ->
            requests.stream()
                .map(r -> blocks(r.segment(), r.fromKey(), r.toKey(), r.firstBlock(), r.maxBytes()))
                .toList());
  }

  private BlockRequest.Reply blocks(
      SegmentId id, byte[] fromKey, byte @Nullable [] toKey, int firstBlock, int maxBytes) {
    Piece piece = remembered(id);
    piece = piece != null ? piece : fetchTogether(id);
    BlockDirectory.Extent found =
        piece.head.directory().select(fromKey, toKey, firstBlock, maxBytes);
    int start = piece.head.bytes() + found.offset();
    byte[] bytes = Arrays.copyOfRange(piece.file, start, start + found.bytes());
    return new BlockRequest.Reply(
        new SegmentFile(database, id).decodeBlocks(found.firstBlock(), bytes), found.more());
  }

  /** Readers that want one file at once share a fetch. */
  private Piece fetchTogether(SegmentId id) {
    CompletableFuture<Piece> own = new CompletableFuture<>();
    CompletableFuture<Piece> first = fetching.putIfAbsent(id, own);
    if (first == null) {
      first = own.completeAsync(() -> fetchListed(id), Runnable::run);
      fetching.remove(id);
    }
    return host.await(first);
  }

  private Piece fetchListed(SegmentId id) {
    Piece piece = fetch(id);
    if (piece == null) {
      throw VarveException.corrupt(String.join(" or ", paths(id)) + " is missing");
    }
    return piece;
  }

  private @Nullable Piece fetch(SegmentId id) {
    for (String path : paths(id)) {
      byte[] file = store.get(path);
      if (file != null) {
        return check(id, path, file);
      }
    }
    return null;
  }

  private Piece check(SegmentId id, String path, byte[] file) {
    try {
      Piece piece = new Piece(file, new SegmentFile(database, id).verify(file));
      remember(id, piece);
      sound.computeIfAbsent(id, piece::asCopy);
      return piece;
    } catch (VarveException e) {
      String why = String.valueOf(e.getMessage()).replace(id + " is damaged: ", "");
      throw new VarveException(ErrorCode.CORRUPT, path + " is damaged: " + why, e);
    }
  }

  private synchronized @Nullable Piece remembered(SegmentId id) {
    return recent.get(id);
  }

  private synchronized void remember(SegmentId id, Piece piece) {
    forget(id);
    while (recentBytes > CACHE_BYTES) {
      forget(recent.firstEntry().getKey());
    }
    recent.put(id, piece);
    recentBytes += piece.file.length;
  }

  private synchronized void forget(SegmentId id) {
    Piece dropped = recent.remove(id);
    recentBytes -= dropped == null ? 0 : dropped.file.length;
  }

  private List<String> paths(SegmentId id) {
    return prefixes.stream().map(one -> FOLDER + "/" + one + SegmentFolder.fileName(id)).toList();
  }
}
