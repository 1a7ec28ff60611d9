package dev.varve.storage.segment;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Disk;
import dev.varve.runtime.Host;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import dev.varve.storage.Block;
import dev.varve.storage.BlockRequest;
import dev.varve.storage.RefReader;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentStore;
import dev.varve.storage.segment.Keepers.Keeper;
import dev.varve.storage.segment.SegmentProtocol.Range;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Segments on a cluster's keepers. Thread-safe. It has no threads or standing timers, so it needs
 * no closing. One client a process is best, since it learns which keepers are slow.
 */
public final class SegmentClient implements SegmentStore {
  private static final int SURVEY_PAGE = 2048;

  /** Reading one segment fits in the time of any other call. */
  private static final int CHECK_PAGE = 1;

  private static final Duration ROOM_TIMEOUT = Duration.ofSeconds(1);

  private final Host host;
  private final UUID database;
  private final SegmentClientConfig config;
  private final Roster roster;
  private final Fetcher fetcher;

  public SegmentClient(Host host, Cluster cluster, RefReader refs) {
    this(host, cluster, refs, SegmentClientConfig.defaults());
  }

  public SegmentClient(Host host, Cluster cluster, RefReader refs, SegmentClientConfig config) {
    this.host = host;
    this.database = cluster.database();
    this.config = config;
    this.roster = new Roster(host, cluster, refs, config.callTimeout());
    this.fetcher = new Fetcher(host, database, roster, config);
    roster.refresh();
  }

  @Override
  public CompletableFuture<List<BlockRequest.Reply>> read(
      List<BlockRequest> requests, Priority priority) {
    return collect(fetch(requests, priority));
  }

  @Override
  public CompletableFuture<List<BlockRequest.Reply>> read(
      List<BlockRequest> requests, Priority priority, ReplyFilter filter) {
    List<CompletableFuture<BlockRequest.Reply>> kept = new ArrayList<>(requests.size());
    for (CompletableFuture<BlockRequest.Reply> fetched : fetch(requests, priority)) {
      int request = kept.size();
      kept.add(fetched.thenApply(reply -> filter.keep(request, reply)));
    }
    return collect(kept);
  }

  private List<CompletableFuture<BlockRequest.Reply>> fetch(
      List<BlockRequest> requests, Priority priority) {
    List<Range> ranges = new ArrayList<>(requests.size());
    for (BlockRequest r : requests) {
      ranges.add(new Range(r.segment(), r.fromKey(), r.toKey(), r.firstBlock(), r.maxBytes()));
    }
    return fetcher.fetch(ranges, priority);
  }

  /** Reads every block of a segment as a scan, each from any copy in which it is sound. */
  public CompletableFuture<List<Block>> readAll(SegmentId id) {
    Range all = new Range(id, new byte[0], null, 0, Integer.MAX_VALUE);
    return fetcher.fetch(List.of(all), Priority.SCAN).getFirst().thenApply(reply -> reply.blocks());
  }

  @Override
  public CompletableFuture<Unit> put(SegmentId id, List<Block> blocks) {
    host.metrics().counter("segment_client_puts", "Segments given to be stored").increment();
    byte[] file = new SegmentFile(database, id).encode(blocks);
    return roster
        .checkedKeepers()
        .thenCompose(unused -> new Upload(host, roster, config, id).start(file));
  }

  /** A stand-in's copy counts, so that one keeper's long absence holds nothing up. */
  @Override
  public CompletableFuture<Boolean> fullyCopied(List<SegmentId> ids) {
    Keepers keepers = roster.keepers();
    return haveCopies(keepers, ids, keepers.copiesAmong(this::isUp))
        .thenCompose(copied ->
            copied || !keepers.hasZones()
                ? CompletableFuture.completedFuture(copied)
                : takers(keepers)
                    .thenCompose(takers ->
                        haveCopies(
                            keepers, ids, keepers.copiesAmong(k -> takers.contains(k.name())))));
  }

  @Override
  public void standInFor(List<SegmentId> ids) {
    Keepers keepers = roster.keepers();
    if (!ids.isEmpty()) {
      takers(keepers).thenAccept(takers -> offerToStandIns(keepers, ids, takers));
    }
  }

  private void offerToStandIns(Keepers keepers, List<SegmentId> ids, Set<String> takers) {
    Map<Keeper, List<SegmentId>> offers = new LinkedHashMap<>();
    for (SegmentId id : ids) {
      List<Keeper> owners = keepers.owners(id.shard());
      keepers.ownersAmong(id.shard(), keeper -> takers.contains(keeper.name())).stream()
          .filter(keeper -> !owners.contains(keeper))
          .forEach(keeper -> offers.computeIfAbsent(keeper, unused -> new ArrayList<>()).add(id));
    }
    offers.forEach((keeper, offered) -> survey(keeper, keepers.version(), true, offered));
  }

  /** A silent keeper must not cost every call its whole timeout. A late answer still revives it. */
  private <T> CompletableFuture<T> brieflyIfDown(Keeper keeper, CompletableFuture<T> call) {
    if (isUp(keeper)) {
      return call;
    }
    CompletableFuture<T> brief = call.copy();
    host.schedule(
        config.maxHedgeDelay(),
        () ->
            brief.completeExceptionally(
                new VarveException(ErrorCode.UNAVAILABLE, keeper.name() + " does not answer")));
    return brief;
  }

  private boolean isUp(Keeper keeper) {
    return !roster.health(keeper).down();
  }

  @Override
  public CompletableFuture<Boolean> mustDoWithTwoCopies(List<SegmentId> ids) {
    Keepers keepers = roster.keepers();
    return rooms(keepers)
        .thenCompose(rooms -> {
          boolean anyUnfit = takersAmong(rooms).size() < keepers.all().size();
          boolean filling =
              rooms.values().stream().anyMatch(room -> room.freeBytes() < room.totalBytes() / 2);
          return anyUnfit && filling
              ? haveCopies(keepers, ids, 2)
              : CompletableFuture.completedFuture(false);
        });
  }

  /** Asks which keepers can store a segment now. One whose disk is full, hung or dead cannot. */
  public CompletableFuture<Set<String>> takers(Keepers keepers) {
    return rooms(keepers).thenApply(SegmentClient::takersAmong);
  }

  private static Set<String> takersAmong(Map<String, Disk.Room> rooms) {
    Map<String, Disk.Room> takers = new TreeMap<>(rooms);
    takers.values().removeIf(room -> room.freeBytes() == 0);
    return takers.keySet();
  }

  /** Leaves out the keepers that are down, or whose disks are. */
  private CompletableFuture<Map<String, Disk.Room>> rooms(Keepers keepers) {
    Map<String, Disk.Room> rooms = new ConcurrentHashMap<>();
    return Unit.all(
            keepers.all().stream()
                .map(keeper ->
                    brieflyIfDown(
                            keeper,
                            host.network()
                                .call(
                                    keeper.address(),
                                    SegmentProtocol.ROOM,
                                    Unit.UNIT,
                                    ROOM_TIMEOUT))
                        .thenAccept(room -> rooms.put(keeper.name(), room)))
                .toList())
        .handle((unused, unused2) -> rooms);
  }

  @Override
  public CompletableFuture<Boolean> checkCopies(List<SegmentId> ids) {
    return roster
        .checkedKeepers()
        .thenCompose(keepers ->
            haveCopies(
                keepers,
                ids,
                keepers.safeDomains(),
                (keeper, wanted) -> check(keeper, keepers.version(), wanted)));
  }

  private CompletableFuture<Boolean> haveCopies(Keepers keepers, List<SegmentId> ids, int copies) {
    return haveCopies(
        keepers, ids, copies, (keeper, wanted) -> survey(keeper, keepers.version(), false, wanted));
  }

  private CompletableFuture<Boolean> haveCopies(
      Keepers keepers,
      List<SegmentId> ids,
      int copies,
      BiFunction<
              Keeper, List<SegmentId>, CompletableFuture<Map<SegmentId, SegmentProtocol.Holding>>>
          ask) {
    Map<Keeper, List<SegmentId>> asks = new LinkedHashMap<>();
    Map<SegmentId, List<Keeper>> lacking = new HashMap<>();
    for (SegmentId id : new LinkedHashSet<>(ids)) {
      lacking.put(id, new ArrayList<>());
      keepers
          .takers(id.shard())
          .forEach(keeper -> asks.computeIfAbsent(keeper, unused -> new ArrayList<>()).add(id));
    }
    Predicate<List<Keeper>> enough =
        holders -> holders.size() >= copies && keepers.areSafe(holders);
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    List<CompletableFuture<?>> surveys = new ArrayList<>();
    asks.forEach((keeper, wanted) ->
        surveys.add(
            brieflyIfDown(keeper, ask.apply(keeper, wanted))
                .thenAccept(holdings -> {
                  if (countCopies(keeper, holdings, lacking, enough)) {
                    result.complete(true);
                  }
                })));
    Unit.all(surveys).whenComplete((unused, unused2) -> result.complete(ids.isEmpty()));
    return result;
  }

  private static boolean countCopies(
      Keeper keeper,
      Map<SegmentId, SegmentProtocol.Holding> holdings,
      Map<SegmentId, List<Keeper>> lacking,
      Predicate<List<Keeper>> enough) {
    synchronized (lacking) {
      holdings.forEach((id, holding) -> {
        if (holding == SegmentProtocol.Holding.SOUND) {
          lacking.computeIfPresent(
              id,
              (unused, holders) -> {
                holders.add(keeper);
                return enough.test(holders) ? null : holders;
              });
        }
      });
      return lacking.isEmpty();
    }
  }

  /** Most segments are found on their first owner, so only the rest are asked of everyone. */
  @Override
  public CompletableFuture<List<SegmentId>> unseen(List<SegmentId> ids) {
    Keepers keepers = roster.keepers();
    return unseen(keepers, ids, id -> keepers.owners(id.shard()).subList(0, 1))
        .thenCompose(rest -> unseen(keepers, rest, unused -> keepers.all()));
  }

  private CompletableFuture<List<SegmentId>> unseen(
      Keepers keepers, List<SegmentId> ids, Function<SegmentId, List<Keeper>> whomToAsk) {
    Map<Keeper, List<SegmentId>> asks = new LinkedHashMap<>();
    for (SegmentId id : ids) {
      whomToAsk
          .apply(id)
          .forEach(to -> asks.computeIfAbsent(to, unused -> new ArrayList<>()).add(id));
    }
    List<CompletableFuture<Map<SegmentId, SegmentProtocol.Holding>>> surveys = new ArrayList<>();
    asks.forEach((to, asked) ->
        surveys.add(survey(to, keepers.version(), false, asked).exceptionally(unused -> Map.of())));
    return collect(surveys)
        .thenApply(replies ->
            ids.stream()
                .filter(id ->
                    replies.stream().noneMatch(had -> had.get(id) == SegmentProtocol.Holding.SOUND))
                .toList());
  }

  /**
   * Asks one keeper what it has of some segments, a page at a time. What it says under another
   * version of the keeper list is left out.
   *
   * @param offer whether it should fetch those that it lacks
   */
  public CompletableFuture<Map<SegmentId, SegmentProtocol.Holding>> survey(
      Keeper keeper, long keepersVersion, boolean offer, List<SegmentId> ids) {
    return inPages(
        keepersVersion,
        ids,
        SURVEY_PAGE,
        page -> {
          var survey = new SegmentProtocol.Survey(keepersVersion, offer, page);
          return roster.call(keeper, SegmentProtocol.SURVEY, survey, config.callTimeout());
        });
  }

  /**
   * As {@link #survey}, but the keeper first reads its copies, and mends those that are damaged.
   */
  public CompletableFuture<Map<SegmentId, SegmentProtocol.Holding>> check(
      Keeper keeper, long keepersVersion, List<SegmentId> ids) {
    return inPages(
        keepersVersion,
        ids,
        CHECK_PAGE,
        page -> {
          var survey = new SegmentProtocol.Survey(keepersVersion, false, page);
          return host.network()
              .call(keeper.address(), SegmentProtocol.CHECK, survey, config.callTimeout());
        });
  }

  private CompletableFuture<Map<SegmentId, SegmentProtocol.Holding>> inPages(
      long keepersVersion,
      List<SegmentId> ids,
      int pageSize,
      Function<List<SegmentId>, CompletableFuture<SegmentProtocol.Holdings>> ask) {
    Map<SegmentId, SegmentProtocol.Holding> found = new LinkedHashMap<>();
    CompletableFuture<?> pages = Unit.done();
    for (int from = 0; from < ids.size(); from += pageSize) {
      List<SegmentId> page = ids.subList(from, Math.min(ids.size(), from + pageSize));
      pages =
          pages
              .thenCompose(unused -> ask.apply(page))
              .thenAccept(reply -> {
                roster.hear(reply.keepers());
                if (reply.keepers().version() == keepersVersion) {
                  for (int i = 0; i < page.size(); i++) {
                    found.put(page.get(i), reply.holdings().get(i));
                  }
                }
              });
    }
    return pages.thenApply(unused -> found);
  }

  @Override
  public CompletableFuture<List<SegmentId.Job>> jobs() {
    return askAll(SegmentProtocol.JOBS, Unit.UNIT).thenApply(SegmentClient::jobsIn);
  }

  @Override
  public CompletableFuture<List<SegmentId.Job>> everyJob() {
    roster.refresh();
    return collect(
            roster.keepers().all().stream()
                .map(keeper ->
                    brieflyIfDown(
                        keeper,
                        roster.call(keeper, SegmentProtocol.JOBS, Unit.UNIT, config.callTimeout())))
                .toList())
        .thenApply(SegmentClient::jobsIn);
  }

  private static List<SegmentId.Job> jobsIn(List<SegmentProtocol.Jobs> replies) {
    return replies.stream().flatMap(reply -> reply.jobs().stream()).distinct().toList();
  }

  @Override
  public CompletableFuture<Unit> delete(List<SegmentId.Job> jobs) {
    return askAll(SegmentProtocol.DELETE, new SegmentProtocol.Jobs(jobs))
        .thenApply(unused -> Unit.UNIT);
  }

  /** Returns the replies of the keepers that answer. Silence from all fails as it does a put. */
  private <Q, R> CompletableFuture<List<R>> askAll(Rpc<Q, R> rpc, Q request) {
    roster.refresh();
    List<CompletableFuture<R>> calls =
        roster.keepers().all().stream()
            .map(keeper ->
                brieflyIfDown(keeper, roster.call(keeper, rpc, request, config.callTimeout())))
            .toList();
    return Unit.all(calls)
        .handle((unused, failure) -> {
          List<R> replies =
              calls.stream()
                  .filter(call -> !call.isCompletedExceptionally())
                  .map(CompletableFuture::join)
                  .toList();
          if (replies.isEmpty()) {
            VarveException cause = VarveException.from(failure);
            throw cause.code() == ErrorCode.UNKNOWN_OUTCOME
                ? new VarveException(
                    ErrorCode.UNAVAILABLE, "no keeper answers: " + cause.getMessage(), cause)
                : cause;
          }
          return replies;
        });
  }

  private static <T> CompletableFuture<List<T>> collect(List<CompletableFuture<T>> futures) {
    return Unit.all(futures)
        .thenApply(unused -> futures.stream().map(CompletableFuture::join).toList());
  }
}
