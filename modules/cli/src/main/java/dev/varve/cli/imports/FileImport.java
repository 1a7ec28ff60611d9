package dev.varve.cli.imports;

import dev.varve.api.Import;
import dev.varve.api.ImportItem;
import dev.varve.cli.output.Console;
import dev.varve.model.ConflictException;
import dev.varve.model.VarveException;
import dev.varve.peer.imports.ImportQueue;
import dev.varve.peer.imports.Importer;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.tx.Verdicts;
import dev.varve.tx.protocol.RowKeys;
import java.time.Duration;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;

/** Runs the import of some files, and tells the user how it goes. */
final class FileImport {
  private static final long NOTE_EVERY_NS = Duration.ofSeconds(2).toNanos();

  private final Host host;
  private final Cluster cluster;
  private final ImportSource files;
  private final String label;
  private final String name;
  private final long beganNs;
  private Import.Progress progress = Importer.NOTHING;
  private long notedNs = System.nanoTime();
  private long notedFacts;

  FileImport(
      Host host, Cluster cluster, ImportSource files, String label, String name, long beganNs) {
    this.beganNs = beganNs;
    this.host = host;
    this.cluster = cluster;
    this.files = files;
    this.label = label;
    this.name = name;
  }

  void run(boolean anyOrder) {
    try {
      report(anyOrder ? saveOnArrival() : checkAndSave());
      files.reportChanges();
    } catch (VarveException e) {
      throw new VarveException(e.code(), RowKeys.explained(e) + outcome(e) + advice(e), e);
    }
  }

  private Import.Progress checkAndSave() {
    Iterable<ImportItem> items = this::counted;
    return Importer.run(
        host,
        cluster,
        Import.of(name, items).withListener(this::hasSaved),
        files.hasPipe() ? Importer.Input.PIPED : Importer.Input.STORED,
        beganNs);
  }

  /** The reading thread is not the host's, which on closing would wait for a quiet pipe. */
  private Import.Progress saveOnArrival() {
    ImportQueue queue =
        ImportQueue.ofWholeInput(
            host, cluster, name, this::hasSaved, () -> files.arrivedNs().orElse(beganNs));
    CompletableFuture<Boolean> reading =
        CompletableFuture.supplyAsync(
            () -> {
              try (queue) {
                files.forEach(queue::add);
                return true;
              }
            },
            Thread.ofPlatform().daemon().name("import-reader")::start);
    host.await(queue.ended());
    host.await(reading);
    return queue.flush();
  }

  private Iterator<ImportItem> counted() {
    Iterator<ImportItem> items = files.iterator();
    return new Iterator<>() {
      private long given;

      @Override
      public boolean hasNext() {
        return items.hasNext();
      }

      @Override
      public ImportItem next() {
        hasRead(++given);
        return items.next();
      }
    };
  }

  private void hasRead(long transactions) {
    if (progress.saved().transactions() == 0 && System.nanoTime() - notedNs > NOTE_EVERY_NS) {
      note("%,d transactions read".formatted(transactions));
    }
  }

  private void hasSaved(Import.Progress now) {
    progress = now;
    long passedNs = System.nanoTime() - notedNs;
    if (passedNs > NOTE_EVERY_NS) {
      note(
          "%,d transactions saved, %,.0f facts/s"
              .formatted(now.saved().transactions(), (now.facts() - notedFacts) * 1e9 / passedNs));
    }
  }

  private void note(String text) {
    notedNs = System.nanoTime();
    notedFacts = progress.facts();
    Console.note(label + ": " + text);
  }

  private void report(Import.Progress done) {
    long earlier = done.repeated() - done.resent();
    Console.print(
        "%s: imported %,d transactions and %,d facts%s%s%s"
            .formatted(
                label,
                done.saved().transactions() - done.repeated(),
                done.facts(),
                done.t() == 0 ? "" : ", up to t = " + done.t(),
                earlier == 0 ? "" : "; %,d were saved before".formatted(earlier),
                done.resent() == 0
                    ? ""
                    : "; %,d more were found saved after a reply was lost"
                        .formatted(done.resent())));
  }

  /** Other errors may leave calls unanswered. */
  private String outcome(VarveException e) {
    long saved = progress.saved().transactions();
    if (!Verdicts.isVerdict(e)) {
      return saved == 0 ? "" : ". At least transactions 1 to %d are saved".formatted(saved);
    }
    boolean isInputsFault = RowKeys.explained(e).equals(e.getMessage());
    return saved == 0
        ? ". This run saved nothing"
        : ". Transactions 1 to %d are saved: %srun this again to go on"
            .formatted(saved, isInputsFault ? "mend the input and " : "");
  }

  private static String advice(VarveException e) {
    if (!(e instanceof ConflictException conflict)
        || conflict.detail().reason() != ConflictException.Reason.KEY_REUSED) {
      return "";
    }
    return e.getMessage().contains("belongs later")
        ? ". Put new transactions at the end. If all have keys and their order does not matter, give --any-order"
        : ". To go on, put back what was imported. If these are other transactions, they need other keys, or another --key";
  }
}
