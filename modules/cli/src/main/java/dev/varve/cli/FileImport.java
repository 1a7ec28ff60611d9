package dev.varve.cli;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.varve.api.Import;
import dev.varve.api.Import.Mark;
import dev.varve.api.ImportItem;
import dev.varve.audit.ImportMarks;
import dev.varve.audit.ImportedRequests;
import dev.varve.model.ConflictException;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.peer.Importer;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Imports one file, and keeps its entry in the {@link ImportMarks}. That tells a changed file at
 * once. Keys make the transactor pass over whatever is saved beyond it.
 *
 * <p>A name that was given is believed. One taken from the file is believed only of the very file
 * that last had it. Any other must share no keyless transaction with an earlier import, since that
 * could be the same one or another like it.
 */
final class FileImport {
  /**
   * What the command was told.
   *
   * @param named whether it was given the name, and did not take it from the file
   */
  record Options(String name, boolean named, boolean anyOrder) {}

  /** The database that it goes to. */
  record Target(
      Host host,
      Cluster cluster,
      ImportMarks marks,
      ImportedRequests imported,
      Runnable checkTurn) {}

  private static final long MARK_EVERY_NS = Duration.ofSeconds(2).toNanos();

  private final Target target;
  private final DataFile file;
  private final Options options;

  /** Stands for whatever is at the file's path. It is the origin while the file awaits mending. */
  private final long place;

  /** Stands for the file as it is now. */
  private final long version;

  private @Nullable LongPredicate imported;
  private CompletableFuture<Unit> marking = Unit.done();
  private Import.@Nullable Progress progress;
  private long startNs;
  private long markedNs;

  FileImport(Target target, DataFile file, Options options) throws IOException {
    this.target = target;
    this.file = file;
    this.options = options;
    if (file.isRegular()) {
      Path path = Path.of(file.name()).toRealPath();
      HashStream64 hash = Hashing.komihash5_0().hashStream().putString(path.toString());
      place = hash.getAsLong();
      version =
          hash.putLong(Files.size(path))
              .putLong(Files.getLastModifiedTime(path).to(TimeUnit.NANOSECONDS))
              .getAsLong();
    } else {
      place = 0;
      version = 0;
    }
  }

  void run() throws IOException {
    try (ImportInput input = ImportInput.checked(file)) {
      ImportMarks.Entry earlier = target.marks.find(options.name);
      Mark from = earlier == null ? Mark.START : earlier.saved();
      try {
        if (from.transactions() > 0) {
          Console.note(
              "%s: comparing the %,d transactions that are saved"
                  .formatted(file.name(), from.transactions()));
        }
        if (file.isRegular()) {
          Importer.rehearse(target.host, target.cluster, job(input, from), keyless(earlier));
          target.checkTurn.run();
          mark(from, version);
        }
      } catch (VarveException e) {
        throw explained(e, from);
      }
      report(save(job(input, from)));
    }
  }

  private Import job(ImportInput input, Mark from) throws IOException {
    Import job = Import.of(options.name, new TransactionFile(input));
    Iterator<? extends ImportItem> items =
        file.isRegular() ? job.items() : ArrivingItems.of(job.items());
    return new Import(options.name, items, from, job.listener(), !options.anyOrder);
  }

  private Import.Progress save(Import job) {
    startNs = System.nanoTime();
    markedNs = startNs;
    try {
      Import heard = job.withListener(this::advanced);
      Import.Progress done =
          file.isRegular()
              ? Importer.runRehearsed(target.host, target.cluster, heard)
              : Importer.run(target.host, target.cluster, heard);
      finish(done.saved(), version);
      return done;
    } catch (VarveException e) {
      if (e.code() != ErrorCode.UNKNOWN_OUTCOME && e.code() != ErrorCode.UNAVAILABLE) {
        finish(progress == null ? job.from() : progress.saved(), place);
      }
      throw explained(e, job.from());
    }
  }

  private void report(Import.Progress done) {
    Console.print(
        "%s: imported %,d transactions and %,d facts%s%s"
            .formatted(
                file.name(),
                done.saved().transactions() - done.repeated(),
                done.facts(),
                done.t() == 0 ? "" : ", up to t = " + done.t(),
                done.repeated() == 0 ? "" : "; %,d were saved before".formatted(done.repeated())));
  }

  private Importer.KeylessCheck keyless(ImportMarks.@Nullable Entry earlier) {
    if (options.named) {
      return (_, _, _) -> {};
    }
    boolean same = earlier != null && earlier.origin() == version;
    String own = same || (earlier != null && earlier.origin() == place) ? options.name : null;
    // Another import may have saved the rest of this very file since it was cut short.
    long passed = same && earlier != null ? earlier.saved().transactions() : 0;
    return (item, number, digest) -> {
      if (number > passed && imported(own, same).test(digest)) {
        ImportedRequests.Found found = target.imported.last(digest, own);
        throw new VarveException(
            ErrorCode.CONFLICT,
            ("%1$s: the same transaction was imported as %2$s, at t = %3$d, and nothing was saved. To"
                    + " go on with that import, give --key %2$s. To save all of this file, give a"
                    + " --key that no import has had")
                .formatted(item.place(number), found.name(), found.t()));
      }
    };
  }

  /** A file that has been compared once can go on in a database of any size. */
  private LongPredicate imported(@Nullable String besides, boolean comparedBefore) {
    if (imported == null) {
      if (!target.imported.catchUp() && !comparedBefore) {
        throw new VarveException(
            ErrorCode.CONFLICT,
            ("%s may have been imported before, and nothing was saved: the database has too many"
                    + " transactions to tell. If it was, give the --key that it had, by default %s."
                    + " If not, give a --key that no import has had")
                .formatted(file.name(), options.name));
      }
      imported = target.imported.besides(besides);
    }
    return imported;
  }

  private VarveException explained(VarveException e, Mark from) {
    if (e.getMessage().startsWith(Importer.LOST_MARK)) {
      target.marks.remove(options.name);
      return new VarveException(
          e.code(),
          "%s: the database has lost some of what was imported. Run this again with --key %s"
              .formatted(file.name(), options.name),
          e);
    }
    return new VarveException(e.code(), e.getMessage() + advice(e, from), e);
  }

  private String advice(VarveException e, Mark from) {
    if (e instanceof ConflictException conflict
        && conflict.detail().reason() == ConflictException.Reason.KEY_REUSED) {
      return ". To go on, put back what was imported. If this is another file of the same name, give it a --key"
          + (e.getMessage().contains("belongs here or later")
              ? ". If order does not matter, give --any-order"
              : "");
    }
    long saved = progress == null ? from.transactions() : progress.saved().transactions();
    return startNs == 0 || e.code() == ErrorCode.UNKNOWN_OUTCOME || saved == 0
        ? ""
        : ". Transactions 1 to %d are saved: mend the file and run this again to go on"
            .formatted(saved);
  }

  private void advanced(Import.Progress now) {
    boolean first = progress == null;
    progress = now;
    target.checkTurn.run();
    long nowNs = System.nanoTime();
    boolean due = nowNs - markedNs > MARK_EVERY_NS;
    if (due) {
      markedNs = nowNs;
      Console.note(
          "%s: %,d transactions saved, %,.0f facts/s"
              .formatted(
                  file.name(), now.saved().transactions(), now.facts() * 1e9 / (nowNs - startNs)));
    }
    if ((first || due) && marking.isDone()) {
      marking =
          target.host.spawn(() -> {
            mark(now.saved(), version);
            return Unit.UNIT;
          });
    }
  }

  private void finish(Mark saved, long origin) {
    target.host.await(marking.exceptionally(_ -> Unit.UNIT));
    if (saved.transactions() == 0) {
      target.marks.remove(options.name);
    } else {
      mark(saved, origin);
    }
  }

  private void mark(Mark saved, long origin) {
    target.marks.put(new ImportMarks.Entry(options.name, saved, origin));
  }
}
