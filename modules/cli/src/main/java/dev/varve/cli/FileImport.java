package dev.varve.cli;

import dev.varve.api.Import;
import dev.varve.api.Import.Mark;
import dev.varve.model.ConflictException;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.peer.Importer;
import dev.varve.runtime.Host;
import dev.varve.runtime.SmallFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Imports one file, and keeps a mark of how far it got under {@code imports/}. The mark only saves
 * time and tells a changed file at once: without it, keys make the transactor pass over what is
 * saved.
 */
final class FileImport {
  private static final long MARK_EVERY_NS = Duration.ofSeconds(2).toNanos();

  private final ClusterDir dir;
  private final DataFile file;
  private final String name;
  private final Path markFile;
  private Import.@Nullable Progress progress;
  private long startNs;
  private long markedNs;

  FileImport(ClusterDir dir, DataFile file, String name) {
    this.dir = dir;
    this.file = file;
    this.name = name;
    // A restored database has a new identity, and may lack what its parent had.
    byte[] identity = (dir.cluster().database() + name).getBytes(StandardCharsets.UTF_8);
    this.markFile =
        dir.root().resolve("imports").resolve(UUID.nameUUIDFromBytes(identity).toString());
  }

  void run(Host host) throws IOException {
    Mark from = readMark();
    if (from.transactions() > 0) {
      Console.note(
          "%s: comparing the %,d transactions that are saved"
              .formatted(file.name(), from.transactions()));
    }
    startNs = System.nanoTime();
    markedNs = startNs;
    try (TransactionFile items = new TransactionFile(file)) {
      Import job = Import.of(name, items).from(from).withListener(this::advanced);
      Import.Progress done = Importer.run(host, dir.cluster(), job);
      Console.print(
          "%s: imported %,d transactions and %,d facts%s%s"
              .formatted(
                  file.name(),
                  done.saved().transactions() - done.repeated(),
                  done.facts(),
                  done.t() == 0 ? "" : ", up to t = " + done.t(),
                  done.repeated() == 0
                      ? ""
                      : "; %,d were saved before".formatted(done.repeated())));
    } catch (VarveException e) {
      throw new VarveException(e.code(), e.getMessage() + advice(e, from), e);
    } finally {
      writeMark();
    }
  }

  private String advice(VarveException e, Mark from) {
    if (e instanceof ConflictException conflict
        && conflict.detail().reason() == ConflictException.Reason.KEY_REUSED) {
      return ". To go on, put back what was imported. If this is another file of the same name, give it a --key";
    }
    long saved = progress == null ? from.transactions() : progress.saved().transactions();
    return e.code() == ErrorCode.UNKNOWN_OUTCOME || saved == 0
        ? ""
        : ". Transactions 1 to %d are saved: mend the file and run this again to go on"
            .formatted(saved);
  }

  private void advanced(Import.Progress now) {
    progress = now;
    long nowNs = System.nanoTime();
    if (nowNs - markedNs > MARK_EVERY_NS) {
      markedNs = nowNs;
      Console.note(
          "%s: %,d transactions saved, %,.0f facts/s"
              .formatted(
                  file.name(), now.saved().transactions(), now.facts() * 1e9 / (nowNs - startNs)));
      writeMark();
    }
  }

  private Mark readMark() throws IOException {
    try {
      String[] words = Files.readString(markFile).split(" ", 3);
      return new Mark(Long.parseLong(words[0]), Long.parseLong(words[1]));
    } catch (NoSuchFileException | NumberFormatException | IndexOutOfBoundsException e) {
      return Mark.START;
    }
  }

  private void writeMark() {
    if (progress == null) {
      return;
    }
    try {
      Mark mark = progress.saved();
      Files.createDirectories(Objects.requireNonNull(markFile.getParent()));
      SmallFiles.replace(markFile, mark.transactions() + " " + mark.digest() + " " + name + "\n");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
