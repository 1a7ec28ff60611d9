package dev.varve.audit.verify;

import dev.varve.audit.source.BackupSource;
import dev.varve.audit.source.DatabaseSource;
import dev.varve.index.root.Catalog;
import dev.varve.index.root.TreeReader;
import dev.varve.index.run.DatomDigest;
import dev.varve.index.run.RunRef;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Checkpoint;
import dev.varve.model.merkle.Frontier;
import dev.varve.storage.LogTail;
import dev.varve.storage.SegmentId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Checks a whole database. It only reads, and goes on past each problem to find the rest. */
public final class Verifier {
  private static final int READ_BYTES = 2 << 20;

  /**
   * What was checked. All is sound only if there are no problems.
   *
   * @param t the last transaction
   * @param facts those in the runs
   * @param files the copies of segments that were read
   * @param damaged false if the only problems are things that could not be checked
   */
  public record Report(
      DatabaseInfo database,
      long t,
      long indexedT,
      long facts,
      int runs,
      long files,
      List<String> problems,
      boolean damaged) {}

  private final DatabaseSource source;
  private final Findings findings;
  private final TreeReader tree;
  private final Consumer<Frame> witness;

  private Verifier(DatabaseSource source, Consumer<Frame> witness, Consumer<String> progress) {
    this.witness = witness;
    this.source = source;
    this.findings = new Findings(source.host, progress, source instanceof BackupSource);
    this.tree = new TreeReader(source.host, source.stored);
  }

  /**
   * Checks every copy of every file, the log against its tree, and the runs against the log.
   *
   * @param kept checkpoints that the log must start with. Their signatures are the caller's affair
   */
  public static Report verify(
      DatabaseSource source, List<Checkpoint> kept, Consumer<String> progress) {
    return verify(source, kept, _ -> {}, progress);
  }

  /** The witness sees every transaction, on any thread and in any order. */
  public static Report verify(
      DatabaseSource source,
      List<Checkpoint> kept,
      Consumer<Frame> witness,
      Consumer<String> progress) {
    Verifier verifier = new Verifier(source, witness, progress);
    CopyCheck copies = new CopyCheck(source, verifier.findings);
    long lastT = source.lastT();
    source.disagreements().forEach(verifier.findings::add);
    Catalog first;
    try {
      first = source.catalog();
    } catch (VarveException e) {
      List<String> problems = verifier.findings.problems();
      throw new VarveException(
          e.code(),
          "the catalog cannot be read: "
              + e.getMessage()
              + (problems.isEmpty() ? "" : " " + problems),
          e);
    }
    long t = Math.max(lastT, first.log().lastT());
    // Copies come first: a running node mends one as soon as a read meets damage in it. But a read
    // of a backup checks the whole file, which leaves few to fetch for their own sake.
    Catalog checked = source instanceof BackupSource ? verifier.content(t, kept, Set.of()) : null;
    copies.run(source.outlastCollection(verifier::needed));
    copies.reachable().forEach(holder -> verifier.tailOf(holder, lastT));
    checked = checked != null ? checked : verifier.content(t, kept, Set.of());
    Report report = verifier.report(checked, t, copies.files());
    if (!report.problems().isEmpty() && copies.holdersHaveChanged()) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE,
          "storage nodes joined or left while this ran, so run it again. That may explain what it found:\n  "
              + String.join("\n  ", report.problems()));
    }
    return report;
  }

  /** Checks what a backup has added to some jobs that an earlier one checked. */
  public static Report verifyNew(
      DatabaseSource source,
      List<Checkpoint> kept,
      Set<SegmentId.Job> trusted,
      Consumer<String> progress) {
    Verifier verifier = new Verifier(source, _ -> {}, progress);
    long lastT = source.lastT();
    return verifier.report(verifier.content(lastT, kept, trusted), lastT, 0);
  }

  private List<SegmentId> needed(Catalog catalog) {
    List<SegmentId> ids = new ArrayList<>();
    catalog.log().stretches().forEach(stretch -> ids.addAll(stretch.segments()));
    for (RunRef run : catalog.root().runs()) {
      findings.check(ContentCheck.name(run), () -> ids.addAll(source.segmentsOf(run)));
    }
    findings.check(
        "the list of refusals",
        () -> source.refusalTables().forEach(table -> ids.addAll(table.segments())));
    return ids;
  }

  /** Returns the catalog that it checked. */
  private Catalog content(long lastT, List<Checkpoint> kept, Set<SegmentId.Job> trusted) {
    ContentCheck content = new ContentCheck(source, findings, trusted, witness);
    Catalog catalog =
        source.outlastCollection(newest -> {
          content.run(newest);
          return newest;
        });
    long t = Math.max(lastT, catalog.log().lastT());
    findings.check("the log after transaction " + catalog.log().lastT(), () -> tail(catalog, t));
    for (Checkpoint checkpoint : kept) {
      findings.check(
          "the checkpoint at t = " + checkpoint.size(),
          () -> compare(checkpoint, catalog.root().database(), t));
    }
    return catalog;
  }

  private Report report(Catalog catalog, long lastT, long files) {
    List<RunRef> runs = catalog.root().runs();
    return new Report(
        catalog.root().database(),
        Math.max(lastT, catalog.log().lastT()),
        catalog.log().lastT(),
        runs.stream().mapToLong(RunRef::datoms).sum(),
        runs.size(),
        files,
        findings.problems(),
        findings.hasDamage());
  }

  /** The unsealed transactions must follow on without a gap, and parse. */
  private void tail(Catalog catalog, long lastT) {
    Frontier[] grown = {catalog.log().tree()};
    source.stored.replay(
        catalog.log().lastT(),
        lastT,
        frame -> {
          DatomDigest.of(frame);
          witness.accept(frame);
          grown[0] = grown[0].plus(List.of(frame));
        });
    Frontier recorded = source.recordedTree();
    if (recorded != null && !recorded.equals(grown[0])) {
      throw VarveException.corrupt(
          "its transactions do not match the Merkle tree that follows them");
    }
  }

  /** One member's committed tail must lead to the same tree as anyone else's. */
  private void tailOf(DatabaseSource.Holder holder, long lastT) {
    LogTail tail = holder.tail();
    if (tail == null) {
      return;
    }
    source.outlastCollection(catalog ->
        findings.check(
            "the log on " + holder.name(),
            () -> {
              Frontier own = catalog.log().tree();
              while (own.size() < lastT) {
                List<Frame> frames = source.host.await(tail.read(own.size(), READ_BYTES)).frames();
                if (frames.isEmpty()) {
                  break;
                }
                own = own.plus(frames);
              }
              if (!own.root().equals(tree.root(own.size()))) {
                throw VarveException.corrupt(
                    "up to transaction " + own.size() + " it differs from another node's");
              }
            }));
  }

  private void compare(Checkpoint checkpoint, DatabaseInfo database, long lastT) {
    long shared = sharedWith(checkpoint.origin(), database);
    if (shared < 0) {
      throw VarveException.corrupt(
          "it is of " + checkpoint.origin() + ", and this is database " + database.id());
    }
    if (checkpoint.size() > shared) {
      throw VarveException.corrupt(
          "a restore or a recovery has lost that database's transactions after " + shared);
    }
    if (checkpoint.size() > lastT) {
      throw VarveException.corrupt("the log ends at " + lastT + ", so transactions are missing");
    }
    if (!tree.root(checkpoint.size()).equals(checkpoint.root())) {
      throw VarveException.corrupt("the log has another hash there, so history has been rewritten");
    }
  }

  /**
   * Returns how much of an origin's log a database shares, or -1 for a stranger's. A key's bare
   * name is not cut off at a recovery, since releases up to 0.4.0 went on signing under it.
   */
  private static long sharedWith(String origin, DatabaseInfo database) {
    for (DatabaseInfo identity : List.of(database.stored(), database)) {
      if (origin.equals(Checkpoint.origin(identity))) {
        return Long.MAX_VALUE;
      }
      List<DatabaseInfo.Fork> forks = identity.lineage();
      for (int i = 0; i < forks.size(); i++) {
        DatabaseInfo ancestor = new DatabaseInfo(forks.get(i).parent(), forks.subList(0, i));
        if (origin.equals(Checkpoint.origin(ancestor))) {
          return forks.get(i).t();
        }
      }
    }
    return -1;
  }
}
