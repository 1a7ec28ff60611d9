package dev.varve.faults;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.Subscription;
import dev.varve.api.Transaction;
import dev.varve.faults.check.Entry;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Checkpoint;
import dev.varve.peer.Varve;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A peer that subscribes to the log for the whole run, and keeps checkpoints beside the record. */
final class Auditor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Auditor.class);
  private static final Set<ErrorCode> PASSING =
      Set.of(
          ErrorCode.NOT_READY,
          ErrorCode.UNAVAILABLE,
          ErrorCode.OVERLOADED,
          ErrorCode.TIMEOUT,
          ErrorCode.UNKNOWN_OUTCOME);

  /** A digest of transactions in their order, and the number of the last. */
  private record Heard(long t, long digest) {
    Heard then(Transaction transaction) {
      Entry entry = Subjects.entry(transaction);
      return new Heard(entry.t(), 31 * digest + entry.hashCode());
    }
  }

  private final Path clusterDir;
  private final Path folder;
  private final Heard start;
  private final Connection connection;
  private final Subscription subscription;
  private final AtomicInteger kept = new AtomicInteger();
  private final Set<String> errors = ConcurrentHashMap.newKeySet();
  private volatile Heard heard;

  Auditor(Path clusterDir, Path record, long afterT) throws IOException {
    this.clusterDir = clusterDir;
    folder = Files.createDirectories(folder(record));
    start = new Heard(afterT, 0);
    heard = start;
    connection = Varve.connect(clusterDir);
    subscription = connection.subscribe(afterT, transaction -> heard = heard.then(transaction));
  }

  /** Lists the files of the checkpoints that a run kept. */
  static List<String> checkpoints(Path record) throws IOException {
    try (Stream<Path> files = Files.list(folder(record))) {
      return files.map(file -> file.toAbsolutePath().toString()).toList();
    }
  }

  /** Keeps a checkpoint of the newest basis, if the faults allow it. */
  void keepCheckpoint() {
    try {
      Checkpoint checkpoint = connection.checkpoint(Basis.NEWEST);
      Files.writeString(
          folder.resolve(kept.incrementAndGet() + ".checkpoint"), checkpoint.toString());
    } catch (VarveException e) {
      if (!PASSING.contains(e.code())) {
        errors.add("WRONG: a checkpoint failed as " + e.code().label() + ": " + e.getMessage());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Once writes have ended, holds the subscription against a fresh peer's log, and lists faults.
   * Those that no delay could explain begin with WRONG.
   */
  List<String> finish() {
    List<String> failures = new ArrayList<>(errors);
    try (Connection fresh = Varve.connect(clusterDir)) {
      long lastT = fresh.db(Basis.NEWEST.synced().within(Workload.RECOVERY)).t();
      if (!Workload.eventually(() -> heard.t() >= lastT || subscription.ended().isDone())
          || subscription.ended().isDone()) {
        failures.add("the subscription stopped at " + heard.t() + ": " + subscription.ended());
      }
      Heard last = heard;
      Heard logged = start;
      var _ = fresh.db(Basis.NEWEST.atLeast(last.t()).within(Workload.RECOVERY));
      for (Transaction transaction : fresh.log(start.t() + 1, last.t())) {
        logged = logged.then(transaction);
      }
      if (!logged.equals(last)) {
        failures.add("WRONG: the subscription gave " + last + ", but the log has " + logged);
      }
      LOG.info("The subscription gave {} transactions", last.t() - start.t());
    }
    return failures;
  }

  @Override
  public void close() {
    subscription.close();
    connection.close();
  }

  private static Path folder(Path record) {
    return Path.of(record + "-checkpoints");
  }
}
