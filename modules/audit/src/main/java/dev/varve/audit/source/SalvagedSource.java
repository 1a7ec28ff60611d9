package dev.varve.audit.source;

import dev.varve.index.log.Stretch;
import dev.varve.index.log.StretchWriter;
import dev.varve.index.refusal.KeyTable;
import dev.varve.index.refusal.RefusalRefs;
import dev.varve.index.root.Catalog;
import dev.varve.index.run.RunRef;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.Instants;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.quorum.journal.JournalRemains;
import dev.varve.quorum.journal.StoppedLog;
import dev.varve.runtime.Unit;
import dev.varve.storage.Block;
import dev.varve.storage.RefReader;
import dev.varve.storage.SegmentId;
import dev.varve.storage.access.AccessList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The longest unbroken start of a history that some surviving folders hold, though more may have
 * been acknowledged.
 *
 * <p>A survivor's catalog, log and segments each catch up at their own pace. So the log is taken
 * from wherever it is found, and the catalog is cut back to the runs that are whole.
 */
public final class SalvagedSource extends DatabaseSource {
  private final StoppedSource folders;
  private final Catalog whole;
  private final LogChain chain;
  private final long indexedT;
  private final RefusalRefs.Snapshot refusals;
  private final List<String> risks;

  static SalvagedSource of(StoppedSource folders, StoppedLog log, JournalRemains remains) {
    Catalog whole = folders.catalog();
    List<String> risks = new ArrayList<>(folders.losses());
    boolean hasCatalog = folders.isCurrent(folders.host.await(log.peek(Catalog.REF)));
    if (!hasCatalog) {
      risks.add(
          "No folder has the newest catalog, so this is taken for database %s after %d restores and recoveries. Any others are forgotten, and the dates that they lost will not be lost-history"
              .formatted(whole.root().database().id(), whole.root().database().forks().size()));
    }
    if (folders.newest(AccessList.REF).version() == 0
        && folders.memos().isEmpty()
        && !folders.losses().isEmpty()) {
      risks.add("No folder says who had been revoked");
    }
    long sealedT =
        whole.log().stretches().stream()
            .takeWhile(stretch -> isWhole(folders, stretch::segments, "Some sealed log", risks))
            .mapToLong(Stretch::lastT)
            .reduce(0, Math::max);
    LogChain chain =
        new LogChain(
            folders.host,
            folders.segments,
            folders::soundBlocks,
            CatalogPrefix.stretchesUpTo(sealedT, whole.log(), folders),
            CatalogPrefix.positionAt(sealedT, folders));
    // Any folder may have transactions that a recovery gave up.
    DatabaseInfo database = whole.root().database();
    Descent descent = new Descent(database);
    Set<SegmentId> segments = segmentsIn(folders.holders());
    chain.survey(segments, descent::sharedT);
    long newestEra =
        segments.stream()
            .map(SegmentId::job)
            .filter(job -> job.holdsLog() && !job.holdsRefusals())
            .mapToLong(descent::eraOf)
            .reduce(hasCatalog ? 0 : log.era(), Math::max);
    // No catalog or memo says where the newest of that log left the database's.
    long leaseEra = descent.eraOf(new SegmentId.Job(whole.lease().epoch(), 0));
    boolean forkIsUnknown = newestEra > Math.max(database.era(), leaseEra);
    boolean mayUseJournals = !forkIsUnknown || log.era() >= newestEra;
    Optional<DatabaseInfo.Fork> fork = folders.forkFromJournals();
    long sharedT = mayUseJournals ? fork.map(DatabaseInfo.Fork::t).orElse(Long.MAX_VALUE) : 0;
    Position certain = mayUseJournals ? folders.certain() : Position.start(false);
    for (long reached = -1; reached < chain.end().t(); ) {
      reached = chain.end().t();
      chain.follow(log, certain.t());
      folders.holders().stream()
          .flatMap(holder -> Stream.ofNullable(holder.tail()))
          .forEach(tail -> chain.follow(tail, certain.t()));
      chain.follow(remains, Math.min(remains.lastT(), sharedT));
      chain.followSegments();
      if (reached == chain.end().t() && !forkIsUnknown) {
        for (StoppedLog.Outdated one : log.outdated()) {
          descent.forkAfter(one.era()).ifPresent(left -> chain.follow(one.committed(), left.t()));
        }
      }
    }
    // Inherited epochs can hide a recovery. Only the catalog then shows a job to be its history's.
    long knownEra = Math.max(database.era(), log.era());
    boolean mayBeSpliced =
        chain
            .jobBeforeJournal()
            .filter(job -> Descent.latestEraOf(job) > knownEra)
            .filter(job -> whole.log().stretches().stream().noneMatch(s -> s.job().equals(job)))
            .isPresent();
    if (mayBeSpliced
        || (forkIsUnknown
            && chain
                .lastJob()
                .map(job -> descent.eraOf(job) < newestEra)
                .orElse(!mayUseJournals && sealedT > 0))) {
      throw VarveException.corrupt(
          "these folders may have log from before and after a recovery, which may have given up some of the earlier, and none says where. Add a folder with a later memo or log, or leave out the oldest");
    }
    risks.addAll(recoveryRisks(log, database, descent, mayUseJournals));
    chain.settle(certain);
    chain.settle(
        Position.start(
            (mayUseJournals && fork.isEmpty() && remains.isLive())
                || folders.isRememberedLive(database)));
    chain.settle(whole.root().indexed());

    long endT = chain.end().t();
    for (String name : log.leftOutAfter(endT)) {
      risks.add(
          "The journal of %s goes on after t = %d. It is left out, since it is of an earlier log group, whose history may differ. A salvage of that folder alone reads it"
              .formatted(name, endT));
    }
    long committedT = Math.max(chain.lastSeenT(), Math.max(certain.t(), whole.log().lastT()));
    if (committedT > endT) {
      risks.add(
          "Transactions up to %d were committed, but these folders lack transaction %d"
              .formatted(committedT, endT + 1));
    } else if (Math.min(log.lastT(), sharedT) > endT) {
      risks.add(
          "Transactions %d to %d are left out, since the lost members may have committed others with those numbers"
              .formatted(endT + 1, log.lastT()));
    }
    return new SalvagedSource(folders, whole, chain, sealedT, risks);
  }

  private static List<String> recoveryRisks(
      StoppedLog log, DatabaseInfo database, Descent descent, boolean usesJournals) {
    List<String> risks = new ArrayList<>();
    descent
        .forkAfter(database.era() - 1)
        .ifPresent(last ->
            risks.add(
                "The database was recovered at t = %d. Nothing after that is taken from a journal or segment that may be older"
                    .formatted(last.t())));
    if (log.hasJournal() && (log.era() < database.era() || !usesJournals)) {
      risks.add("Every journal is from before a recovery");
    }
    if (log.group().era() > database.era()) {
      risks.add(
          "A recovery began, and no folder says how it ended. So this is saved as the database from before it, and may have transactions that it gave up");
    }
    return risks;
  }

  private SalvagedSource(
      StoppedSource folders, Catalog whole, LogChain chain, long sealedT, List<String> risks) {
    // With a catalog that lists nothing, every read of the log goes to the chain.
    RefReader.Ref empty =
        new RefReader.Ref(1, CatalogPrefix.upTo(0, whole, folders, (_, _) -> Unit.done()).encode());
    super(
        folders.host,
        chain,
        name ->
            CompletableFuture.completedFuture(
                name.equals(Catalog.REF) ? empty : folders.newest(name)),
        folders.segments);
    this.folders = folders;
    this.whole = whole;
    this.chain = chain;
    this.risks = risks;
    this.indexedT =
        whole.root().runs().stream()
            .takeWhile(run ->
                run.lastT() <= sealedT
                    && isWhole(
                        folders,
                        () -> folders.segmentsOf(run),
                        "An index, which a restore makes again,",
                        risks))
            .mapToLong(RunRef::lastT)
            .reduce(0, Math::max);
    this.refusals = wholeRefusals(folders, risks);
    Position end = chain.end();
    String date =
        end.settledMicros() == Position.NEVER
            ? ""
            : " or dated after " + Instants.format(Instants.ofMicros(end.settledMicros()));
    risks.add(
        "Any transaction after t = %d%s is lost, even if it was acknowledged. So may the last refusals and revocations be"
            .formatted(end.t(), date));
  }

  /**
   * The list may be old or lost, or name a table that has not arrived, so every whole one counts.
   */
  private static RefusalRefs.Snapshot wholeRefusals(StoppedSource folders, List<String> risks) {
    RefusalRefs.Snapshot listed = folders.refusals();
    Map<SegmentId.Job, KeyTable> tables = new LinkedHashMap<>();
    listed.tables().forEach(table -> tables.put(table.job(), table));
    UnlistedLog.wholeTables(segmentsIn(folders.holders()))
        .forEach(table -> tables.putIfAbsent(table.job(), table));
    tables
        .values()
        .removeIf(table -> !isWhole(folders, table::segments, "A table of refused keys", risks));
    return new RefusalRefs.Snapshot(listed.journal(), List.copyOf(tables.values()));
  }

  private static Set<SegmentId> segmentsIn(List<Holder> holders) {
    Set<SegmentId> ids = new LinkedHashSet<>();
    holders.forEach(holder -> ids.addAll(holder.segments()));
    return ids;
  }

  private static boolean isWhole(
      StoppedSource folders, Supplier<List<SegmentId>> segments, String what, List<String> risks) {
    Optional<String> damage = folders.damageIn(segments);
    damage.ifPresent(cause -> risks.add(what + " is not whole: " + cause));
    return damage.isEmpty();
  }

  /** Returns sentences that say what may be lost. */
  public List<String> risks() {
    return risks;
  }

  @Override
  public Catalog catalogToCopy(StretchWriter.Output output) {
    return CatalogPrefix.upTo(indexedT, whole, this, output);
  }

  @Override
  public RefusalRefs.Snapshot refusals() {
    return refusals;
  }

  @Override
  public long lastT() {
    return chain.end().t();
  }

  @Override
  public Position acknowledged() {
    return chain.end();
  }

  @Override
  public AccessList remembered(long listVersion) {
    return folders.remembered(listVersion);
  }

  @Override
  public BackedUpAccess rememberedNames() {
    return folders.memos().stream()
        .map(NodeMemo.Content::names)
        .reduce(BackedUpAccess.NONE, BackedUpAccess::merge);
  }

  @Override
  public List<Holder> holders() {
    return folders.holders();
  }

  @Override
  public int copies() {
    return folders.copies();
  }

  @Override
  public List<Block> readAll(SegmentId id) {
    return folders.readAll(id);
  }
}
