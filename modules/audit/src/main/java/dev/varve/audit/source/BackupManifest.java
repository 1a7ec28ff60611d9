package dev.varve.audit.source;

import dev.varve.audit.HashedFile;
import dev.varve.audit.store.EncryptedStore;
import dev.varve.audit.store.ObjectStore;
import dev.varve.index.log.SealedLog;
import dev.varve.index.refusal.KeyTable;
import dev.varve.index.root.Catalog;
import dev.varve.model.ErrorCode;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.model.codec.Codec;
import dev.varve.storage.SegmentId;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A file that says what a backup holds. It is written once everything that it names is stored, and
 * never changes. The one with the highest generation counts.
 *
 * <pre>
 * manifests/GENERATION        = "VBAK" version:u8 (this record, by {@link Codec#of}) sha256
 * latest-manifests/GENERATION = a copy of the newest, so that its loss shows and costs nothing
 * pieces/*.seg                = segments, as storage has them: see {@link BackupPieces}
 * pieces/IDENTITY.live        = see {@link UnlistedLog#markLive}
 * pieces/*.access             = see {@link AccessCopies}
 * </pre>
 *
 * <p>Versions 1 and 2 were one file, {@code manifest}, which each backup replaced. Release 0.5.0
 * kept its copy in the same way, as {@code latest-manifest}.
 *
 * <p>Version 4 has the bytes of version 3, and says that pieces may have an identity in their
 * names.
 *
 * @param database the identity that its segments carry
 * @param writer drawn at random by the process that wrote it
 * @param contents null until the first backup has finished
 */
public record BackupManifest(
    long generation,
    UUID database,
    long writer,
    long writtenMicros,
    @Nullable BackupContents contents) {
  /** Version 2 goes on with a list of {@link KeyTable}. */
  private record Version1(long generation, byte[] catalog, SealedLog log, Position end) {}

  private record Version2(Version1 start, List<KeyTable> refusals) {
    BackupManifest upgraded() {
      BackupContents contents =
          new BackupContents(Map.of(Catalog.REF, start.catalog), start.log, start.end, refusals);
      UUID database = contents.catalog().root().database().stored().id();
      return new BackupManifest(0, database, 0, 0, contents);
    }
  }

  /** A file that was read. It has a manifest or else damage, unless it is absent. */
  private record Found(
      long generation, @Nullable BackupManifest manifest, @Nullable VarveException damage) {}

  public static final String FOLDER = "manifests";

  public static final String COPIES = "latest-manifests";
  public static final String OLD_COPY = "latest-manifest";

  /** The file of versions 1 and 2, which counts as generation 0. */
  public static final String OLD_FILE = "manifest";

  private static final int MAGIC = 0x5642414B;
  private static final int VERSION = 4;
  private static final int NEVER_RECOVERED_VERSION = 3;
  private static final int MOST_LOOKS = 10;
  private static final Codec<BackupManifest> CODEC = Codec.of(BackupManifest.class);

  public static String name(long generation) {
    return generation == 0 ? OLD_FILE : name(FOLDER, generation);
  }

  public static String name(String folder, long generation) {
    return String.format(Locale.ROOT, "%s/%012d", folder, generation);
  }

  /** Lists the generations after 0, oldest first. */
  public static List<Long> generations(ObjectStore store) {
    return generations(store, FOLDER);
  }

  public static List<Long> generations(ObjectStore store, String folder) {
    return store.list(folder).stream()
        .filter(name -> name.matches("\\d{12}"))
        .map(Long::valueOf)
        .sorted()
        .toList();
  }

  /** Returns null if there is none. */
  public static @Nullable BackupManifest newest(ObjectStore store) {
    return newest(store, _ -> {});
  }

  /** Returns null if there is none. Tells of the damage that it could do without. */
  public static @Nullable BackupManifest newest(ObjectStore store, Consumer<String> damage) {
    // A copy is written last, so it is read first. It may lag, but never leads.
    List<Found> files =
        List.of(find(store, OLD_COPY, 0), newestIn(store, COPIES), newestIn(store, FOLDER));
    BackupManifest newest =
        files.stream()
            .flatMap(file -> Stream.ofNullable(file.manifest))
            .max(Comparator.comparingLong(BackupManifest::generation))
            .orElse(null);
    for (Found file : files.reversed()) {
      if (file.damage != null && (newest == null || newest.generation < file.generation)) {
        throw file.damage;
      }
      if (file.damage != null) {
        damage.accept(String.valueOf(file.damage.getMessage()));
      }
    }
    if (newest != null && newest.generation > files.getLast().generation) {
      damage.accept(name(newest.generation) + " is missing, and only its copy is left");
    }
    return newest != null ? newest : read(store, 0);
  }

  static @Nullable BackupContents contentsIfSound(ObjectStore store, long generation) {
    BackupManifest manifest = find(store, name(generation), generation).manifest;
    return manifest == null ? null : manifest.contents;
  }

  private static Found find(ObjectStore store, String name, long generation) {
    try {
      BackupManifest manifest = read(store, name);
      return manifest == null || manifest.generation == generation || name.equals(OLD_COPY)
          ? new Found(generation, manifest, null)
          : new Found(generation, null, HashedFile.damaged(name));
    } catch (VarveException e) {
      if (e.code() != ErrorCode.CORRUPT) {
        throw e;
      }
      return new Found(generation, null, e);
    }
  }

  private static Found newestIn(ObjectStore store, String folder) {
    for (int look = 0; look < MOST_LOOKS; look++) {
      List<Long> generations = generations(store, folder);
      if (generations.isEmpty()) {
        return new Found(0, null, null);
      }
      Found found = find(store, name(folder, generations.getLast()), generations.getLast());
      if (found.manifest != null || found.damage != null) {
        return found;
      }
    }
    throw new VarveException(
        ErrorCode.UNAVAILABLE, "the backup's manifests are replaced faster than they can be read");
  }

  /** Returns null if there is none. */
  public static @Nullable BackupManifest read(ObjectStore store, long generation) {
    BackupManifest manifest = read(store, name(generation));
    if (manifest != null && manifest.generation != generation) {
      throw HashedFile.damaged(name(generation));
    }
    return manifest;
  }

  private static @Nullable BackupManifest read(ObjectStore store, String name) {
    byte[] file = store.get(name);
    if (file == null) {
      return null;
    }
    if (EncryptedStore.isEncrypted(file)) {
      throw VarveException.invalid("that backup is encrypted: give its --encryption-key");
    }
    HashedFile checked = HashedFile.decode(name, file, MAGIC, VERSION);
    byte[] bytes = checked.body();
    return switch (checked.version()) {
      case 1 -> new Version2(Codec.of(Version1.class).decode(bytes), List.of()).upgraded();
      case 2 -> Codec.of(Version2.class).decode(bytes).upgraded();
      default -> CODEC.decode(bytes);
    };
  }

  /** Returns false if its generation is taken. */
  public boolean write(ObjectStore store) {
    return store.putIfAbsent(name(generation), encode());
  }

  public void writeCopy(ObjectStore store) {
    store.putIfAbsent(name(COPIES, generation), encode());
  }

  private byte[] encode() {
    boolean recovered =
        contents != null
            && BackupPieces.recoveries(contents.catalog().root().database()).findAny().isPresent();
    int version = recovered ? VERSION : NEVER_RECOVERED_VERSION;
    return new HashedFile(version, CODEC.encode(this)).encode(MAGIC);
  }

  public Set<SegmentId.Job> jobs() {
    return contents == null ? Set.of() : contents.jobs();
  }
}
