package dev.varve.audit.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.varve.audit.HashedFile;
import dev.varve.audit.store.ObjectStore;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.model.codec.Codec;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A backup's revocations again, in a file among its pieces. A restore takes log whose manifests are
 * lost, so it must find there what had been revoked before that log. For one thread, which it
 * blocks.
 *
 * <pre>
 * pieces/RANDOM.access = "VACC" version:u8 ({@link Copy}, by {@link Codec#of}) sha256
 * </pre>
 *
 * <p>A file is deleted only once another has all that it had. Until something is revoked there is
 * none.
 */
public final class AccessCopies {
  /** The manifest's ref that names the file which has its revocations. */
  private static final String REF = "access-copy";

  private static final String SUFFIX = ".access";
  private static final int MAGIC = 0x56414343;
  private static final int VERSION = 1;
  private static final int MOST_LOOKS = 3;
  private static final Codec<Copy> CODEC = Codec.of(Copy.class);

  private record Copy(UUID database, BackedUpAccess access) {}

  private final ObjectStore store;
  private final UUID database;
  private final NavigableMap<String, BackedUpAccess> sound = new TreeMap<>();
  private final Set<String> damaged = new TreeSet<>();

  /** Knows of no file. */
  public AccessCopies(ObjectStore store, UUID database) {
    this.store = store;
    this.database = database;
  }

  /** Reads all the files that a store has beside a manifest. */
  public static AccessCopies in(ObjectStore store, UUID database, @Nullable BackupContents listed) {
    AccessCopies copies = new AccessCopies(store, database);
    // A listing can miss both a file that is being replaced and its successor.
    int looks = listed == null || nameIn(listed).isEmpty() ? 1 : MOST_LOOKS;
    for (int look = 0; look < looks && copies.sound.isEmpty(); look++) {
      store.list(BackupPieces.FOLDER).stream()
          .filter(name -> name.endsWith(SUFFIX))
          .forEach(name -> copies.read(BackupPieces.FOLDER + "/" + name));
    }
    return copies;
  }

  /** Returns what a manifest and the files say together. */
  public BackedUpAccess with(BackedUpAccess listed) {
    return sound.values().stream().reduce(listed, BackedUpAccess::merge);
  }

  /** Says what is wrong with a manifest's own file, which a restore can do without. */
  public Optional<String> damage(BackupContents listed) {
    String name = nameIn(listed);
    return damaged.contains(name)
        ? Optional.of(name + " is damaged")
        : Optional.of(name + " is missing").filter(_ -> hasVanished(listed));
  }

  /** Says what shows that revocations later than a manifest's may have lost every copy. */
  public Optional<String> loss(BackupContents listed, boolean logFollows) {
    return damaged.stream()
        .filter(name -> !name.equals(nameIn(listed)))
        .map(name -> name + " is damaged")
        .findFirst()
        .or(() -> damage(listed).filter(_ -> logFollows && hasVanished(listed)))
        .map(what ->
            "%s, so the backup may lack revocations from after t = %d"
                .formatted(what, listed.end().t()));
  }

  private boolean hasVanished(BackupContents listed) {
    return !nameIn(listed).isEmpty() && sound.isEmpty() && damaged.isEmpty();
  }

  /** Reads a manifest's file again, so that the next manifest gets a new one if need be. */
  public void recheck(BackupContents listed) {
    if (!nameIn(listed).isEmpty()) {
      read(nameIn(listed));
    }
  }

  /** Sees that a file has some revocations, and returns contents that have and name them. */
  public BackupTail save(BackedUpAccess access, BackupTail tail, RandomGenerator secrets) {
    BackedUpAccess all = with(access);
    if (BackedUpAccess.NONE.covers(all)) {
      return all.putInto(tail);
    }
    String name =
        sound.entrySet().stream()
            .filter(file -> file.getValue().covers(all))
            .map(Map.Entry::getKey)
            .findFirst()
            .orElseGet(() -> write(all, secrets));
    return all.putInto(tail).withRef(REF, name.getBytes(UTF_8));
  }

  /** Deletes the files but that of a manifest which {@link #save} has just made. */
  public void keepOnlyThatOf(BackupContents published) {
    for (String name : Stream.concat(sound.keySet().stream(), damaged.stream()).toList()) {
      if (!name.equals(nameIn(published))) {
        store.delete(name);
        sound.remove(name);
        damaged.remove(name);
      }
    }
  }

  private String write(BackedUpAccess access, RandomGenerator secrets) {
    String name = BackupPieces.FOLDER + "/" + Long.toHexString(secrets.nextLong()) + SUFFIX;
    store.putIfAbsent(
        name, new HashedFile(VERSION, CODEC.encode(new Copy(database, access))).encode(MAGIC));
    sound.put(name, access);
    return name;
  }

  private void read(String name) {
    try {
      byte[] file = store.get(name);
      sound.remove(name);
      if (file != null) {
        Copy copy = CODEC.decode(HashedFile.decode(name, file, MAGIC, VERSION).body());
        if (copy.database.equals(database)) {
          sound.put(name, copy.access);
        }
      }
    } catch (VarveException e) {
      if (e.code() != ErrorCode.CORRUPT) {
        throw e;
      }
      sound.remove(name);
      damaged.add(name);
    }
  }

  private static String nameIn(BackupContents contents) {
    return new String(contents.ref(REF).bytes(), UTF_8);
  }
}
