package dev.varve.quorum.journal;

import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.runtime.flow.PacedFile;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Deletes the files that a journal no longer needs. A disk takes 20 ms to free one, and syncs
 * nothing meanwhile. So a file loses its name at once, and then its room in small steps. It belongs
 * to the loop that writes.
 */
final class TrimmedFiles {
  /** Further files are freed at once, so that a fast log cannot fill a slow disk with them. */
  private static final int MOST_HELD = 4;

  private final Host host;
  private CompletableFuture<Unit> freed = Unit.done();

  TrimmedFiles(Host host) {
    this.host = host;
  }

  /** Deletes durably. No file shrinks until then, since a crash could bring it back. */
  void delete(List<Long> files) throws IOException {
    List<String> paths = files.stream().map(JournalFormat::path).toList();
    List<PacedFile> held =
        paths.stream()
            .limit(freed.isDone() ? MOST_HELD : 0)
            .map(path -> PacedFile.toFree(host, path))
            .filter(Objects::nonNull)
            .toList();
    try {
      for (String path : paths) {
        host.disk().delete(path);
      }
      host.disk().syncDirectory(JournalFormat.DIRECTORY);
    } catch (IOException e) {
      held.forEach(PacedFile::close);
      throw e;
    }
    if (!held.isEmpty()) {
      freed = host.spawnHeavy("log-free", () -> free(held));
    }
  }

  private static Unit free(List<PacedFile> held) {
    for (PacedFile file : held) {
      try (file) {
        file.free();
      } catch (IOException ignored) {
        // Closing it has freed the rest.
      }
    }
    return Unit.UNIT;
  }
}
