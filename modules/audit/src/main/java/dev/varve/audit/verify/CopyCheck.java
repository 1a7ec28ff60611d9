package dev.varve.audit.verify;

import dev.varve.audit.source.DatabaseSource;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Hash;
import dev.varve.segments.SegmentFolder;
import dev.varve.storage.SegmentId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;

/**
 * Has every holder read every byte of its files. Copies of a segment must have the same SHA-256, so
 * what is then found out about any one of them goes for all.
 */
final class CopyCheck {
  private static final int PAGE = 8;
  private static final int PAGES_PER_HOLDER = 2;

  /** A put completes on two copies, so a running cluster gets a few seconds to make the third. */
  private static final int MAX_WAITS = 10;

  private static final Duration PAUSE = Duration.ofMillis(500);

  private record Page(DatabaseSource.Holder holder, List<SegmentId> ids) {}

  private final DatabaseSource source;
  private final Findings findings;
  private final List<DatabaseSource.Holder> reachable = new CopyOnWriteArrayList<>();
  private final Map<SegmentId, Map<String, SegmentFolder.Copy>> seen = new ConcurrentHashMap<>();
  private final List<String> holders;

  /** Those that some holder lists, and could not be asked about. They are not called missing. */
  private final Set<SegmentId> unread = ConcurrentHashMap.newKeySet();

  CopyCheck(DatabaseSource source, Findings findings) {
    this.source = source;
    this.findings = findings;
    List<DatabaseSource.Holder> all = source.holders();
    this.holders = names(all);
    source.forEach(
        all,
        all.size(),
        holder ->
            findings.check(
                holder.name(),
                () -> {
                  holder.segments();
                  holder.damage().forEach(damage -> findings.add(holder.name() + ": " + damage));
                  reachable.add(holder);
                }));
  }

  List<DatabaseSource.Holder> reachable() {
    return reachable;
  }

  /** Is false if that cannot be learnt, so that what was found stands. */
  boolean holdersHaveChanged() {
    try {
      return source.isRunning() && !names(source.holders()).equals(holders);
    } catch (VarveException _) {
      return false;
    }
  }

  private static List<String> names(List<DatabaseSource.Holder> holders) {
    return holders.stream().map(DatabaseSource.Holder::name).toList();
  }

  long files() {
    return seen.values().stream().mapToLong(Map::size).sum();
  }

  /** Takes the segments that must be there, from a catalog that was read before this call. */
  void run(List<SegmentId> needed) {
    // A holder that cannot be reached has been reported once, and is not blamed for each file.
    int copies = source.copies() - (holders.size() - reachable.size());
    source.zoneProblems().forEach(findings::add);
    inspect(_ -> true, true);
    List<SegmentId> lacking = lacking(needed, copies);
    for (int waits = 0; !lacking.isEmpty() && source.isRunning() && waits < MAX_WAITS; waits++) {
      source.host.await(source.host.delay(PAUSE));
      inspect(new HashSet<>(lacking)::contains, false);
      lacking = lacking(lacking, copies);
    }
    for (SegmentId id : lacking) {
      Set<String> have = copiesOf(id).keySet();
      findings.add(
          SegmentFolder.fileName(id)
              + (have.isEmpty()
                  ? " is missing"
                  : have.size() >= copies
                      ? " would be lost with one zone, since it is only on " + have
                      : " should have " + source.copies() + " copies, and is only on " + have));
    }
    seen.forEach(this::compare);
  }

  private void inspect(Predicate<SegmentId> wanted, boolean announce) {
    List<List<Page>> byHolder = new ArrayList<>();
    for (DatabaseSource.Holder holder : reachable) {
      findings.check(
          holder.name(),
          () ->
              byHolder.add(
                  holder.segments().stream()
                      .filter(id -> wanted.test(id) && !copiesOf(id).containsKey(holder.name()))
                      .gather(Gatherers.windowFixed(PAGE))
                      .map(ids -> new Page(holder, ids))
                      .toList()));
    }
    long files = byHolder.stream().flatMap(List::stream).mapToLong(page -> page.ids.size()).sum();
    LongConsumer done = announce ? findings.stage("Reading every copy", files, "files") : _ -> {};
    source.forEach(
        byHolder,
        byHolder.size(),
        pages ->
            source.forEach(
                pages,
                PAGES_PER_HOLDER,
                page -> {
                  boolean read =
                      findings.check(
                          page.holder.name(),
                          () ->
                              page.holder
                                  .inspect(page.ids)
                                  .forEach(copy -> note(page.holder.name(), copy)));
                  if (!read) {
                    unread.addAll(page.ids);
                  }
                  done.accept(page.ids.size());
                }));
  }

  private void note(String holder, SegmentFolder.Copy copy) {
    seen.computeIfAbsent(copy.id(), _ -> new ConcurrentSkipListMap<>()).put(holder, copy);
    if (copy.hash() == null) {
      findings.add(holder + ": " + copy.damage());
    }
  }

  /** Those that have been merged away meanwhile are needed no more. */
  private List<SegmentId> lacking(List<SegmentId> needed, int copies) {
    Map<String, String> zones = source.zones();
    Set<SegmentId.Job> listed = source.listedJobs();
    return needed.stream()
        .filter(id -> !unread.contains(id))
        .filter(id ->
            listed.contains(id.job()) && (copiesOf(id).size() < copies || isInOneZone(id, zones)))
        .toList();
  }

  private boolean isInOneZone(SegmentId id, Map<String, String> zones) {
    return copiesOf(id).keySet().stream()
            .filter(zones::containsKey)
            .map(zones::get)
            .distinct()
            .count()
        == 1;
  }

  private Map<String, SegmentFolder.Copy> copiesOf(SegmentId id) {
    return seen.getOrDefault(id, Map.of());
  }

  private void compare(SegmentId id, Map<String, SegmentFolder.Copy> copies) {
    Map<Hash, List<String>> versions = new LinkedHashMap<>();
    copies.forEach((holder, copy) -> {
      if (copy.hash() != null) {
        versions.computeIfAbsent(copy.hash(), _ -> new ArrayList<>()).add(holder);
      }
    });
    if (versions.size() > 1) {
      findings.add(
          "the copies of %s pass their checksums and yet differ, so some were rewritten: %s"
              .formatted(SegmentFolder.fileName(id), versions.values()));
    }
  }
}
