package dev.varve.cli;

import dev.varve.api.Import;
import dev.varve.api.Import.Mark;
import dev.varve.audit.ImportMarks;
import dev.varve.audit.OlderImports;
import dev.varve.model.ConflictException;
import dev.varve.model.ErrorCode;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.peer.Importer;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.tx.EncodedRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Imports one file, and keeps its entry in the {@link ImportMarks}. That tells a changed file at
 * once, and a renamed one. Keys make the transactor pass over whatever is saved beyond it.
 */
final class FileImport {
  /**
   * What the command was told.
   *
   * @param named whether it was given the name, and did not take it from the file
   */
  record Options(String name, boolean named, boolean anyOrder) {}

  private static final long MARK_EVERY_NS = Duration.ofSeconds(2).toNanos();

  private final Host host;
  private final Cluster cluster;
  private final DataFile file;
  private final Options options;
  private final ImportMarks marks;

  /** The digest of the first so many transactions, from none. */
  private final List<Long> heads = new ArrayList<>(List.of(0L));

  /** As {@link #heads}, of those that have no key of their own. It is read when first needed. */
  private final List<Long> keylessHeads = new ArrayList<>();

  private boolean keylessSeen;
  private boolean resumed;
  private CompletableFuture<Unit> marking = Unit.done();
  private Import.@Nullable Progress progress;
  private long startNs;
  private long markedNs;

  FileImport(Host host, Cluster cluster, ImportMarks marks, DataFile file, Options options) {
    this.host = host;
    this.cluster = cluster;
    this.marks = marks;
    this.file = file;
    this.options = options;
  }

  void run() throws IOException {
    Mark from = begin();
    if (from.transactions() > 0) {
      Console.note(
          "%s: comparing the %,d transactions that are saved"
              .formatted(file.name(), from.transactions()));
    }
    startNs = System.nanoTime();
    markedNs = startNs;
    try (TransactionFile items = new TransactionFile(file)) {
      Import job = Import.of(options.name, items).from(from).withListener(this::advanced);
      Import.Progress done = Importer.run(host, cluster, options.anyOrder ? job.inAnyOrder() : job);
      finish(done.saved());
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
      if (e.code() != ErrorCode.UNKNOWN_OUTCOME
          && e.code() != ErrorCode.UNAVAILABLE
          && (progress != null || !resumed)) {
        finish(progress == null ? from : progress.saved());
      }
      throw new VarveException(e.code(), e.getMessage() + advice(e, from), e);
    }
  }

  /** Returns how far an earlier run got. A first run leaves its head before it saves anything. */
  private Mark begin() throws IOException {
    readHeads(heads, _ -> true);
    List<ImportMarks.Entry> all = marks.all();
    ImportMarks.Entry own =
        all.stream().filter(entry -> entry.name().equals(options.name)).findAny().orElse(null);
    // An entry that a restore made may stand for keys that only look like this import's.
    boolean known = own != null && (own.saved().transactions() > 0 || hasEitherHead(own));
    if (!known && !options.named) {
      refuseCopy(all);
    }
    if (own != null) {
      resumed = true;
      return own.saved();
    }
    marks.put(new ImportMarks.Entry(options.name, Mark.START, heads.size() - 1, heads.getLast()));
    return Mark.START;
  }

  private void refuseCopy(List<ImportMarks.Entry> all) throws IOException {
    for (ImportMarks.Entry other : all) {
      if (wouldRepeat(other)) {
        throw refusal(
            ("%1$s starts like what was imported as %2$s, and nothing was saved. To go on with that"
                    + " import, give --key %2$s. To save it all a second time, give --key %3$s")
                .formatted(file.name(), other.name(), options.name));
      }
    }
    OlderImports older = marks.older();
    if (older.isEmpty() || keylessHeads().size() == 1) {
      return;
    }
    if (older.overflowed()) {
      throw refusal(
          ("%s may be a copy, and nothing was saved: the database has had too many imports to tell."
                  + " Give --key with the name that it was imported under, or --key %s if it is new")
              .formatted(file.name(), options.name));
    }
    List<Long> either = new ArrayList<>(heads);
    either.addAll(keylessHeads());
    if (older.hasRenamed(options.name, either)) {
      throw refusal(
          ("%s starts like what was imported under another name, and nothing was saved. To go on with"
                  + " that import, give --key with its name. To save it all, give --key %s")
              .formatted(file.name(), options.name));
    }
  }

  private static ConflictException refusal(String message) {
    return new ConflictException(
        message,
        new ConflictException.Detail(ConflictException.Reason.KEY_REUSED, List.of(), null, null));
  }

  /** A pipe cannot be read twice, so it has no head. */
  private void readHeads(List<Long> into, Predicate<TxRequest> counts) throws IOException {
    if (!file.isRegular()) {
      return;
    }
    try (TransactionFile items = new TransactionFile(file)) {
      while (into.size() <= ImportMarks.HEAD_LENGTH && items.hasNext()) {
        TxRequest request = items.next().request();
        if (counts.test(request)) {
          long digest = EncodedRequest.of(request).digest();
          into.add(ImportMarks.extended(into.getLast(), request.key(), digest));
          keylessSeen |= request.key() == null;
        }
      }
    } catch (VarveException _) {
      // The import itself will stop there, and say why.
    }
  }

  /** Transactions with keys of their own are the same under any name, and are never repeated. */
  private boolean wouldRepeat(ImportMarks.Entry other) throws IOException {
    if (other.saved().transactions() == 0) {
      return hasEitherHead(other);
    }
    return hasHead(heads, other)
        && ((other.headLength() == ImportMarks.HEAD_LENGTH && keylessSeen)
            || (startsWith(other.name(), other.saved())
                && !startsWith(options.name, other.saved())));
  }

  private boolean hasEitherHead(ImportMarks.Entry other) throws IOException {
    return hasHead(heads, other) || hasHead(keylessHeads(), other);
  }

  private static boolean hasHead(List<Long> heads, ImportMarks.Entry other) {
    return other.headLength() > 0
        && other.headLength() < heads.size()
        && heads.get(other.headLength()) == other.head();
  }

  private List<Long> keylessHeads() throws IOException {
    if (keylessHeads.isEmpty()) {
      keylessHeads.add(0L);
      readHeads(keylessHeads, request -> request.key() == null);
    }
    return keylessHeads;
  }

  private boolean startsWith(String name, Mark mark) throws IOException {
    try (TransactionFile items = new TransactionFile(file)) {
      return Importer.startsWithSaved(host, Import.of(name, items).from(mark));
    }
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
    return e.code() == ErrorCode.UNKNOWN_OUTCOME || saved == 0
        ? ""
        : ". Transactions 1 to %d are saved: mend the file and run this again to go on"
            .formatted(saved);
  }

  private void advanced(Import.Progress now) {
    boolean first = progress == null;
    progress = now;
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
          host.spawn(() -> {
            mark(now.saved());
            return Unit.UNIT;
          });
    }
  }

  private void finish(Mark saved) {
    host.await(marking.exceptionally(_ -> Unit.UNIT));
    mark(saved);
  }

  private void mark(Mark saved) {
    int length = (int) Math.min(saved.transactions(), heads.size() - 1);
    marks.put(new ImportMarks.Entry(options.name, saved, length, heads.get(length)));
  }
}
