package dev.varve.faults;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.faults.check.Answer;
import dev.varve.faults.check.Call;
import dev.varve.faults.check.Checker;
import dev.varve.faults.check.Entry;
import dev.varve.faults.check.Outcome;
import dev.varve.faults.check.Stall;
import dev.varve.oracle.Dice;
import dev.varve.peer.Varve;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** A run's record, held against the log that a fresh peer reads from storage afterwards. */
record Audit(
    CallFile.Header header,
    List<Call> calls,
    long lastT,
    Checker.Verdict verdict,
    List<String> failures) {
  private static final int ASKED_AGAIN = 5000;
  private static final int LOG_STRETCH = 50_000;
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final Duration NOTABLE_STALL = Duration.ofMillis(400);

  static Audit of(Path clusterDir, Path record, Checker.Faults faults) throws IOException {
    CallFile.Contents contents = CallFile.read(record);
    List<Call> calls = contents.calls();
    try (Connection connection = Varve.connect(clusterDir)) {
      long lastT = connection.db(Basis.NEWEST.synced().within(PATIENCE)).t();
      List<Call.Read> again = askAgain(contents, new EmbeddedTarget("fresh", connection));
      calls.addAll(again);
      long failed = again.stream().filter(read -> read.answer() instanceof Answer.Failed).count();
      List<Entry> log = log(connection, lastT);
      Listings listings = new Listings(contents.header().subjects().load(), log);
      return new Audit(
          contents.header(),
          calls,
          lastT,
          Checker.check(calls, log, listings, faults),
          failed == 0 ? List.of() : List.of(failed + " past reads could not be repeated"));
    }
  }

  boolean passed() {
    return verdict.holds() && failures.isEmpty();
  }

  Audit with(List<String> more) {
    return new Audit(
        header, calls, lastT, verdict, Stream.concat(failures.stream(), more.stream()).toList());
  }

  /** Returns the stalls that the clients of each peer saw, while claims were being written. */
  Map<String, List<Stall>> stallsOfEachPeer(Duration threshold) {
    LongSummaryStatistics loadNs =
        calls.stream()
            .filter(call -> call instanceof Call.Swap swap && !Subjects.isRegister(swap.subject()))
            .mapToLong(Call::sentNs)
            .summaryStatistics();
    return Stall.find(
        calls.stream()
            .filter(call -> !call.peer().equals(Straggler.NAME))
            .filter(call -> call.sentNs() >= loadNs.getMin() && call.sentNs() <= loadNs.getMax()),
        threshold);
  }

  /** Describes the run: what was asked and answered, when writes stopped, and the verdict. */
  String report() {
    StringBuilder text = new StringBuilder("The log has " + lastT + " transactions.\n");
    calls.stream()
        .collect(Collectors.groupingBy(Audit::label, TreeMap::new, Collectors.counting()))
        .forEach((label, count) -> text.append("%,12d  %s%n".formatted(count, label)));
    Map<String, List<Stall>> ofPeers = new TreeMap<>(stallsOfEachPeer(NOTABLE_STALL));
    for (Stall stall : Stall.longestOf(ofPeers.values().stream().flatMap(List::stream))) {
      text.append(
          "Writes stopped at %s for %d ms on the slowest peer:"
              .formatted(
                  Instant.ofEpochMilli(header.startMillis() + stall.fromNs() / 1_000_000),
                  stall.length().toMillis()));
      ofPeers.forEach(
          (peer, own) -> text.append(" " + peer + " " + longest(own, stall).toMillis()));
      text.append('\n');
    }
    verdict.examples().forEach(violation -> text.append(violation).append('\n'));
    failures.forEach(failure -> text.append("FAILED: ").append(failure).append('\n'));
    return text + (verdict.holds() ? "No promise was broken." : "BROKEN: " + verdict.counts());
  }

  /** Returns the longest of the stalls that overlap a stretch. */
  static Duration longest(List<Stall> stalls, Stall stretch) {
    return stalls.stream()
        .filter(stall -> stall.fromNs() < stretch.toNs() && stall.toNs() > stretch.fromNs())
        .map(Stall::length)
        .max(Comparator.naturalOrder())
        .orElse(Duration.ZERO);
  }

  private static String label(Call call) {
    return switch (call) {
      case Call.Swap swap ->
          "write, "
              + (swap.outcome() instanceof Outcome.Failed failed
                  ? failed.code().label()
                  : name(swap.outcome()));
      case Call.Read read ->
          read.view()
              + " "
              + name(read.moment())
              + ", "
              + (read.answer() instanceof Answer.Failed failed
                  ? failed.code().label()
                  : "answered");
    };
  }

  private static String name(Object record) {
    return record.getClass().getSimpleName();
  }

  private static List<Call.Read> askAgain(CallFile.Contents contents, Target fresh) {
    List<Call> calls = contents.calls();
    List<Call> answered =
        calls.stream().filter(call -> call instanceof Call.Read && call.shownT() > 0).toList();
    Recorder recorder =
        new Recorder(
            contents.header().subjects(),
            _ -> {},
            calls.stream().mapToLong(Call::doneNs).max().orElse(0) + 1);
    return IntStream.range(0, Math.min(ASKED_AGAIN, answered.size()))
        .parallel()
        .mapToObj(i -> Clients.askAgain(recorder, fresh, (Call.Read) new Dice(i).pick(answered)))
        .toList();
  }

  private static List<Entry> log(Connection connection, long lastT) {
    return LongStream.range(0, Math.ceilDiv(lastT, LOG_STRETCH))
        .parallel()
        .mapToObj(i -> connection.log(i * LOG_STRETCH + 1, Math.min(lastT, (i + 1) * LOG_STRETCH)))
        .flatMap(stretch -> StreamSupport.stream(stretch.spliterator(), false))
        .map(Subjects::entry)
        .toList();
  }
}
