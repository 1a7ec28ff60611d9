package dev.varve.audit.store;

import dev.varve.audit.source.BackupPieces;
import dev.varve.runtime.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One client's view of an object store that has no lock, and that it may reach badly. */
public final class MemoryStore implements ObjectStore {
  final NavigableMap<String, byte[]> files;
  private final Host host;

  /** Runs before each call takes effect, and again before it returns. It may block or throw. */
  public Consumer<String> trouble = _ -> {};

  public int piecesRead;

  /** The files whose bytes this client has changed. */
  public final List<String> changed = new ArrayList<>();

  public MemoryStore(Host host, NavigableMap<String, byte[]> files) {
    this.host = host;
    this.files = files;
  }

  @Override
  public byte @Nullable [] get(String name) {
    piecesRead += name.startsWith(BackupPieces.FOLDER) ? 1 : 0;
    return call("get " + name, () -> Optional.ofNullable(files.get(name))).orElse(null);
  }

  @Override
  public void put(String name, byte[] content) {
    call("put " + name, () -> Optional.ofNullable(files.put(name, content)))
        .filter(old -> !Arrays.equals(old, content))
        .ifPresent(_ -> changed.add(name));
  }

  @Override
  public boolean putIfAbsent(String name, byte[] content) {
    return call("put " + name, () -> files.putIfAbsent(name, content) == null);
  }

  @Override
  public List<String> list(String folder) {
    String start = folder.isEmpty() ? "" : folder + "/";
    return call(
        "list " + folder,
        () ->
            files.keySet().stream()
                .filter(name -> name.startsWith(start))
                .map(name -> name.substring(start.length()).replaceAll("/.*", ""))
                .distinct()
                .toList());
  }

  @Override
  public void delete(String name) {
    call("delete " + name, () -> files.remove(name) == null);
  }

  @Override
  public boolean isLocked() {
    return false;
  }

  private <T> T call(String what, Supplier<T> effect) {
    host.await(host.delay(Duration.ofMillis(1)));
    trouble.accept(what);
    T result = effect.get();
    trouble.accept(what);
    return result;
  }
}
