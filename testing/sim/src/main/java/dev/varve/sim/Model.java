package dev.varve.sim;

import static dev.varve.sim.Invariant.AT_MOST_ONCE;
import static dev.varve.sim.Invariant.CONFLICTS_ARE_REAL;
import static dev.varve.sim.Invariant.REAL_TIME_ORDER;
import static dev.varve.sim.Invariant.REFUSED_MEANS_NOT_SAVED;
import static dev.varve.sim.Invariant.SERIAL_EFFECTS;

import dev.varve.api.Fact;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Schema;
import dev.varve.model.TxRequest;
import dev.varve.oracle.reference.Outcome.Committed;
import dev.varve.oracle.reference.ReferenceDb;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;

/** Plays the requests on the reference database, in the order of the log, and compares effects. */
final class Model {
  private record Conflict(Write write, long fromT, long toT) {}

  private final Referee referee;
  private final ReferenceDb reference = new ReferenceDb();
  private final Map<String, Write> writes = new HashMap<>();
  private final List<Conflict> conflicts = new ArrayList<>();
  private Schema schema = Schema.BUILT_IN;

  Model(Referee referee) {
    this.referee = referee;
  }

  ReferenceDb reference() {
    return reference;
  }

  long t() {
    return reference.now().t();
  }

  Write register(List<Object> data, boolean keyed, long shownT) {
    String name = "w" + writes.size();
    Write write = new Write(TxRequest.of(data).withUser(name).withKey(keyed ? name : null), shownT);
    writes.put(name, write);
    return write;
  }

  void apply(Frame frame) {
    List<Datom> datoms = frame.datoms();
    Object user =
        datoms.stream().filter(d -> d.a() == BuiltIns.TX_USER).findAny().orElseThrow().v();
    Write write = Objects.requireNonNull(writes.get((String) user));
    long t = frame.t();
    referee.require(
        AT_MOST_ONCE, write.savedT == 0, "%s is saved as %d and %d", write, write.savedT, t);
    referee.require(
        REFUSED_MEANS_NOT_SAVED,
        !write.maySave.isEmpty(),
        "%s was refused, and is saved as %d",
        write,
        t);
    referee.require(
        REAL_TIME_ORDER,
        t > write.afterT,
        "%s was made after %d, and is saved as %d",
        write,
        write.afterT,
        t);
    write.savedT = t;
    schema = schema.with(datoms);
    var outcome = reference.transact(write.request.data(), frame.tempids());
    List<Fact> facts =
        datoms.stream()
            .map(d -> new Fact(d.e(), schema.attributeOf(d.a()).ident(), d.v(), t, d.added()))
            .toList();
    referee.require(
        SERIAL_EFFECTS,
        outcome instanceof Committed committed
            && committed.tempids().equals(frame.tempids())
            && Question.ofFacts(facts).equals(Question.ofDatoms(committed.datoms().stream())),
        "%s is saved as %s, and the model has %s",
        write,
        facts,
        outcome);
  }

  /** Notes a conflict, to be judged when the log is known as far as it could have gone by then. */
  void conflicted(Write write, long fromT, long toT) {
    conflicts.add(new Conflict(write, fromT, toT));
  }

  void judgeConflicts() {
    for (Conflict conflict : conflicts) {
      referee.require(
          CONFLICTS_ARE_REAL,
          LongStream.rangeClosed(conflict.fromT(), Math.min(t(), conflict.toT()))
              .anyMatch(t -> conflicts(conflict.write(), t)),
          "there was no cause for %s",
          conflict);
    }
    conflicts.clear();
  }

  /** Only an operation on a lookup ref can conflict, and not once its key is saved. */
  private boolean conflicts(Write write, long t) {
    if ((write.savedT > 0 && write.savedT <= t)
        || !(write.request.data().getFirst() instanceof List<?> operation)) {
      return false;
    }
    Map<String, Object> found = reference.pull(t, List.of("*"), operation.get(1));
    return found == null
        || (operation.getFirst().equals("db/cas")
            && !operation.get(3).equals(found.get("claim/reserve")));
  }
}
