package dev.varve.audit.source;

import dev.varve.index.log.LogBlock;
import dev.varve.index.root.Catalog;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.ErrorCode;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.quorum.journal.JournalFormat;
import dev.varve.quorum.journal.JournalRemains;
import dev.varve.quorum.journal.LogFiles;
import dev.varve.quorum.journal.StoppedLog;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Disk;
import dev.varve.runtime.Host;
import dev.varve.segments.SegmentFolder;
import dev.varve.storage.Block;
import dev.varve.storage.LogTail;
import dev.varve.storage.RefReader;
import dev.varve.storage.SegmentId;
import dev.varve.storage.access.AccessList;
import dev.varve.storage.segment.Keepers;
import dev.varve.storage.tail.Group;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The folders of a cluster's storage nodes, none of which is running. They are only read. */
public final class StoppedSource extends DatabaseSource {
  private record Folder(String name, Disk disk, SegmentFolder folder, StoppedLog log)
      implements Holder {
    @Override
    public List<String> damage() {
      try {
        List<String> damage = new ArrayList<>(LogFiles.inspect(disk).files());
        damage.addAll(SegmentFolder.inspectDeleted(disk).files());
        damage.addAll(NodeMemo.inspect(disk));
        if (log.group().includes(name)) {
          log.lost(name).forEach(part -> damage.add("it has lost some of " + part));
        }
        return damage;
      } catch (IOException e) {
        throw new VarveException(ErrorCode.UNAVAILABLE, e.toString(), e);
      }
    }

    @Override
    public @Nullable LogTail tail() {
      return log.lost(name).isEmpty() ? log.committedOn(name).orElse(null) : null;
    }

    @Override
    public List<SegmentId> segments() {
      return folder.list();
    }

    @Override
    public List<SegmentFolder.Copy> inspect(List<SegmentId> ids) {
      return folder.inspect(ids);
    }
  }

  private final StoppedLog log;
  private final List<Folder> folders;
  private final Cluster cluster;
  private final Keepers keepers;

  /** Takes the disks of the storage nodes, by name. */
  public static StoppedSource of(Host host, Cluster cluster, Map<String, ? extends Disk> disks)
      throws IOException {
    return of(host, cluster, disks, new StoppedLog(cluster, disks));
  }

  /** As {@link #of}, for folders that are to be {@link #salvage salvaged} whatever they lack. */
  public static StoppedSource ofSurvivors(
      Host host, Cluster cluster, Map<String, ? extends Disk> disks) throws IOException {
    return of(host, cluster, disks, new StoppedLog(cluster, disks, true));
  }

  private static StoppedSource of(
      Host host, Cluster cluster, Map<String, ? extends Disk> disks, StoppedLog log) {
    List<Folder> folders = new ArrayList<>();
    disks.forEach((name, disk) ->
        folders.add(
            new Folder(
                name,
                disk,
                new SegmentFolder(disk, SegmentFolder.OF_NODE, cluster.database()),
                log)));
    return new StoppedSource(
        host, log, log, folders, cluster, Keepers.of(cluster, host.await(log.peek(Keepers.REF))));
  }

  private StoppedSource(
      Host host,
      StoppedLog log,
      RefReader refs,
      List<Folder> folders,
      Cluster cluster,
      Keepers keepers) {
    super(
        host,
        log,
        refs,
        (requests, priority) ->
            host.spawn(() ->
                requests.stream()
                    .map(one ->
                        anyCopy(
                            folders,
                            folder -> host.await(folder.read(List.of(one), priority)).getFirst()))
                    .toList()));
    this.log = log;
    this.folders = folders;
    this.cluster = cluster;
    this.keepers = keepers;
  }

  private static <T> T anyCopy(List<Folder> folders, Function<SegmentFolder, T> read) {
    Set<String> causes = new LinkedHashSet<>();
    for (Folder folder : folders) {
      try {
        return read.apply(folder.folder);
      } catch (VarveException e) {
        causes.add(e.getMessage());
      }
    }
    throw VarveException.corrupt("no copy is sound: " + String.join("; ", causes));
  }

  @Override
  public long lastT() {
    return log.lastT();
  }

  /**
   * Tells whether a folder has something of a cluster. The lists of its nodes may be lost, or older
   * than that one. Another cluster's journal is refused when it is read.
   */
  public static boolean isOf(Cluster cluster, Disk disk) throws IOException {
    SegmentFolder folder = new SegmentFolder(disk, SegmentFolder.OF_NODE, cluster.database());
    return !disk.list(JournalFormat.DIRECTORY).isEmpty()
        || NodeMemo.read(disk, cluster.database()).database() != null
        || folder.list().stream().anyMatch(id -> !folder.soundBlocks(id).isEmpty());
  }

  /** Returns what can be saved of these folders, though more may have been acknowledged. */
  public SalvagedSource salvage() throws IOException {
    JournalRemains remains = log.remains();
    RefReader refs = name -> CompletableFuture.completedFuture(salvaged(name, remains));
    return SalvagedSource.of(
        new StoppedSource(host, log, refs, folders, cluster, keepers), log, remains);
  }

  private RefReader.Ref salvaged(String name, JournalRemains remains) {
    RefReader.Ref replayed = host.await(log.peek(name));
    RefReader.Ref found = host.await(remains.peek(name));
    // After a recovery, a higher version may be one that was given up.
    boolean comparable = replayed.version() == 0 || log.group().recoveries() == 0;
    RefReader.Ref newest = comparable && found.version() > replayed.version() ? found : replayed;
    return name.equals(Catalog.REF) && !isCurrent(newest) ? emptyCatalog() : newest;
  }

  /**
   * Returns the blocks of the log in a segment that are sound in any copy, and fails if none is.
   */
  List<Block> soundBlocks(SegmentId id) {
    try {
      return readAll(id);
    } catch (VarveException damage) {
      Map<Integer, Block> sound = new TreeMap<>();
      folders.forEach(
          one -> one.folder.soundBlocks(id).forEach(block -> sound.put(block.number(), block)));
      sound.values().removeIf(LogBlock::isDirectoryEntry);
      if (sound.isEmpty()) {
        throw damage;
      }
      return List.copyOf(sound.values());
    }
  }

  /** The log can be found without a catalog. */
  private RefReader.Ref emptyCatalog() {
    boolean importing =
        (log.lastT() > 0 || !memos().isEmpty())
            && !(log.certain().live() && forkFromJournals().isEmpty())
            && !isRememberedLive(rememberedDatabase());
    return new RefReader.Ref(1, Catalog.empty(rememberedDatabase(), importing).encode());
  }

  /** Tells whether a catalog exists, and has every recovery that a memo records. */
  boolean isCurrent(RefReader.Ref catalog) {
    return catalog.version() > 0
        && Catalog.decode(catalog).root().database().era() >= rememberedDatabase().era();
  }

  private DatabaseInfo rememberedDatabase() {
    return memos().stream()
        .flatMap(memo -> Stream.ofNullable(memo.database()))
        .max(Comparator.comparingLong(DatabaseInfo::era))
        .orElse(new DatabaseInfo(cluster.database()));
  }

  /** A recovery may have lost the end of an import, so earlier memos do not count. */
  boolean isRememberedLive(DatabaseInfo database) {
    return memos().stream().anyMatch(memo -> memo.live() && database.equals(memo.database()));
  }

  /** Returns where the database left the journals' history, if they are all from before that. */
  Optional<DatabaseInfo.Fork> forkFromJournals() {
    return log.hasJournal()
        ? new Descent(rememberedDatabase()).forkAfter(log.era())
        : Optional.empty();
  }

  /** Returns those of the nodes that had seen the database. */
  List<NodeMemo.Content> memos() {
    return folders.stream()
        .map(one -> NodeMemo.read(one.disk, cluster.database()))
        .filter(memo -> memo.database() != null)
        .toList();
  }

  @Override
  public AccessList remembered(long listVersion) {
    return memos().stream()
        .map(NodeMemo.Content::revoked)
        .reduce(AccessList.EMPTY, AccessList::merge);
  }

  @Override
  public Position acknowledged() {
    if (!log.isWhole() || missedRecovery().isPresent()) {
      List<String> causes = Stream.concat(losses().stream(), missedRecovery().stream()).toList();
      throw VarveException.corrupt(
          "the folders end at t = %d, and more may have been acknowledged. %s. If those disks are gone for good, use --salvage"
              .formatted(log.lastT(), String.join(". ", causes)));
    }
    if (log.certain().t() < log.lastT()) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE,
          "the cluster stopped while transaction "
              + log.lastT()
              + " was being saved: start it, so that it can settle that");
    }
    Position certain = certain();
    return certain.settledMicros() == Position.NEVER
        ? certain.max(CatalogPrefix.positionAt(certain.t(), this))
        : certain;
  }

  /**
   * Returns what is known to be committed. A recovery settles the dates that it has lost before it
   * records their loss, so until it has finished, no watermark counts.
   */
  Position certain() {
    Position certain = log.certain();
    long era = catalog().root().database().era();
    DatabaseInfo.Fork fork = era > log.era() ? forkFromJournals().orElse(null) : null;
    if (fork != null) {
      return new Position(
          Math.min(certain.t(), fork.t()),
          Math.min(certain.settledMicros(), fork.settledMicros()),
          false);
    }
    return era < log.group().era()
        ? new Position(certain.t(), Position.NEVER, certain.live())
        : certain;
  }

  /** A node that is no member may be all that is left to show a recovery. */
  private Optional<String> missedRecovery() {
    return log.era() < Math.max(log.group().era(), rememberedDatabase().era())
        ? Optional.of("Every member's journal is from before a recovery that a folder knows of")
        : Optional.empty();
  }

  List<String> losses() {
    return log.group().everyone().stream()
        .map(Group.Member::name)
        .filter(name -> !log.lost(name).isEmpty())
        .map(name ->
            "The folder of " + name + " has lost some of " + String.join(", ", log.lost(name)))
        .toList();
  }

  @Override
  public List<Holder> holders() {
    return List.copyOf(folders);
  }

  @Override
  public List<String> disagreements() {
    return Stream.concat(log.disagreements().stream(), missedRecovery().stream()).toList();
  }

  @Override
  public int copies() {
    return keepers.copies();
  }

  @Override
  public Map<String, String> zones() {
    return keepers.zones();
  }

  @Override
  public List<String> zoneProblems() {
    return ZoneCheck.problems(cluster, log.group(), keepers);
  }

  @Override
  public List<Block> readAll(SegmentId id) {
    return anyCopy(folders, folder -> folder.readAll(id));
  }
}
