package dev.varve.faults;

import dev.varve.api.Basis;
import dev.varve.faults.check.Answer;
import dev.varve.faults.check.Call;
import dev.varve.faults.check.Moment;
import dev.varve.faults.check.Outcome;
import dev.varve.model.ErrorCode;
import dev.varve.model.Instants;
import dev.varve.model.VarveException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes calls, and passes on each with its answer and its times. Thread-safe. */
final class Recorder {
  private static final Logger LOG = LoggerFactory.getLogger(Recorder.class);

  private final Subjects subjects;
  private final Consumer<Call> record;
  private final long originNs;
  private final Map<String, AtomicLong> tally = new ConcurrentHashMap<>();
  private final Map<String, String> messages = new ConcurrentHashMap<>();
  private final Map<Thread, Long> waitingSinceNs = new ConcurrentHashMap<>();

  /** The calls' clock starts at {@code nowNs}. */
  Recorder(Subjects subjects, Consumer<Call> record, long nowNs) {
    this.subjects = subjects;
    this.record = record;
    this.originNs = System.nanoTime() - nowNs;
  }

  long nowNs() {
    return System.nanoTime() - originNs;
  }

  Outcome write(Target target, Subjects.Intent intent, Duration timeout) {
    long sentNs = begin();
    Outcome outcome;
    try {
      outcome = target.transact(intent.request(), timeout);
      count(outcome instanceof Outcome.Saved ? "saved" : "conflicts");
    } catch (RuntimeException e) {
      outcome = new Outcome.Failed(failure("write", target, e));
    }
    end(
        new Call.Swap(
            target.name(),
            sentNs,
            nowNs(),
            intent.key(),
            intent.subject(),
            intent.from(),
            intent.to(),
            intent.content(),
            outcome));
    return outcome;
  }

  Call.Read read(Target target, String subject, String view, Moment moment) {
    long sentNs = begin();
    Answer answer;
    try {
      Answer.Found found = subjects.read(target, subject, view, basis(moment));
      count(found.whole() ? "read" : "WRONG");
      answer = found;
    } catch (RuntimeException e) {
      answer = new Answer.Failed(failure("read", target, e));
    }
    Call.Read read = new Call.Read(target.name(), sentNs, nowNs(), subject, view, moment, answer);
    end(read);
    return read;
  }

  /** Lists the threads whose calls have been unanswered for longer than a limit. */
  List<Thread> waitingLongerThan(Duration limit) {
    long cutNs = nowNs() - limit.toNanos();
    return waitingSinceNs.entrySet().stream()
        .filter(call -> call.getValue() < cutNs)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Logs what has happened since the last time, with one message for each kind of failure. */
  void logProgress() {
    Map<String, Long> counts = new TreeMap<>();
    tally.forEach((what, count) -> counts.put(what, count.getAndSet(0)));
    counts.values().removeIf(count -> count == 0);
    LOG.info("{}", counts);
    for (String what : List.copyOf(messages.keySet())) {
      LOG.info("  {}: {}", what, messages.remove(what));
    }
  }

  private long begin() {
    long sentNs = nowNs();
    waitingSinceNs.put(Thread.currentThread(), sentNs);
    return sentNs;
  }

  private void end(Call call) {
    waitingSinceNs.remove(Thread.currentThread());
    record.accept(call);
  }

  private ErrorCode failure(String call, Target target, RuntimeException thrown) {
    VarveException e = VarveException.from(thrown);
    String what = call + " " + e.code().label();
    count(what);
    if (messages.putIfAbsent(what, target.name() + ": " + e.getMessage()) == null
        && e.code() == ErrorCode.INTERNAL) {
      LOG.error("A {} on {} failed", call, target.name(), e);
    }
    return e.code();
  }

  private void count(String what) {
    tally.computeIfAbsent(what, _ -> new AtomicLong()).incrementAndGet();
  }

  private static Basis basis(Moment moment) {
    return switch (moment) {
      case Moment.Newest _, Moment.AfterOwnWrite _ -> Basis.NEWEST;
      case Moment.AtLeast(long t) -> Basis.NEWEST.atLeast(t);
      case Moment.Synced _ -> Basis.NEWEST.synced();
      case Moment.AsOf(long t) -> Basis.NEWEST.asOf(t);
      case Moment.AsOfDate(long micros) -> Basis.NEWEST.asOf(Instants.ofMicros(micros));
    };
  }
}
