package dev.varve.tx.reads;

import dev.varve.db.Db;
import dev.varve.db.DbSubset;
import dev.varve.db.history.Datoms;
import dev.varve.db.novelty.Links;
import dev.varve.db.novelty.Novelty;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.model.Values;
import dev.varve.runtime.Unit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A database that puts every read of facts to a {@link Reading}, as do those made from it. */
public final class NotedDb implements DbSubset {
  /** A transaction that was given to {@link #with}, and the database before it. */
  private record Next(NotedDb before, Frame frame, Novelty linked) {}

  private final Reading reading;

  /** Gives the schema and the names. Its facts are read only by the reading. */
  private final Db whole;

  private final @Nullable Next next;

  NotedDb(Reading reading, Db whole) {
    this(reading, whole, null);
  }

  private NotedDb(Reading reading, Db whole, @Nullable Next next) {
    this.reading = reading;
    this.whole = whole;
    this.next = next;
  }

  /** Returns which of some values a list holds, by value, without holding its others. */
  public static List<Datom> among(Db db, long e, int a, Collection<Object> values) {
    Set<Object> sought = new TreeSet<>(Values::compare);
    sought.addAll(values);
    Question question = new Question.Among(Scan.entity(e, a), sought);
    return all(db instanceof NotedDb noted ? noted.read(question) : question.ask(db));
  }

  @Override
  public Db whole() {
    return whole;
  }

  @Override
  public Db asOf(long earlierT) {
    Db earlier = whole.asOf(earlierT);
    if (next == null) {
      return new NotedDb(reading, earlier);
    }
    return earlierT == t() ? this : next.before.asOf(earlierT);
  }

  @Override
  public Db with(Frame frame) {
    Db after = whole.with(frame);
    Novelty empty = Novelty.empty(after.schema());
    Links links = new Links();
    links.read(frame, after.schema(), empty.linked());
    return new NotedDb(reading, after, new Next(this, frame, empty.append(frame, links, 1)));
  }

  @Override
  public long lookup(int a, Object v) {
    Iterator<Datom> holders = scan(Scan.value(a, v));
    long holder = holders.hasNext() ? holders.next().e() : Ids.NONE;
    // An answer that has been read to its end can follow the value to another holder.
    var unused = holders.hasNext();
    return holder;
  }

  @Override
  public List<Datom> facts(long e) {
    return facts(e, Scan.ANY);
  }

  @Override
  public List<Datom> facts(long e, int a) {
    return all(read(new Question.Facts(Scan.entity(e, a))));
  }

  @Override
  public Iterator<Integer> attributesOf(long e) {
    return all(read(new Question.Attributes(Scan.entity(e, Scan.ANY)))).stream()
        .map(Datom::a)
        .distinct()
        .filter(a -> scan(Scan.entity(e, a)).hasNext())
        .iterator();
  }

  @Override
  public int nextMember(long family) {
    List<Datom> marks = all(read(new Question.LastMember(Scan.family(family))));
    return marks.isEmpty() ? 0 : Ids.member(marks.getLast().e()) + 1;
  }

  @Override
  public Iterator<Datom> scan(Scan scan) {
    return read(scan, Question.Holding::new);
  }

  @Override
  public Iterator<Datom> history(Scan scan, long afterT) {
    return read(scan, part -> new Question.History(part, afterT));
  }

  @Override
  public long estimate(Scan scan) {
    return whole.estimate(scan);
  }

  @Override
  public CompletableFuture<Unit> prefetch(List<Scan> scans) {
    return reading.isInTurn() ? Unit.done() : whole.prefetch(scans);
  }

  @Override
  public CompletableFuture<Long> tAt(long instantMicros, List<Scan> lookups) {
    if (next == null) {
      return CompletableFuture.completedFuture(reading.tAt(instantMicros, whole));
    }
    return next.frame.instantMicros() <= instantMicros
        ? CompletableFuture.completedFuture(t())
        : next.before.tAt(instantMicros);
  }

  /** Which attributes AVET has depends on the schema, so each is a question of its own. */
  private Iterator<Datom> read(Scan scan, Function<Scan, Question> asking) {
    if (scan.index() == Index.AVET && scan.a() == Scan.ANY) {
      return Datoms.concat(
          schema().attributes().stream()
              .filter(one -> one.indexed())
              .map(one -> copy(scan, one.id()))
              .toList(),
          part -> read(asking.apply(part)));
    }
    return read(asking.apply(copy(scan, scan.a())));
  }

  private Iterator<Datom> read(Question question) {
    if (next == null) {
      return reading.read(question, whole);
    }
    List<Datom> changes =
        Objects.requireNonNull(
                next.linked.changes(question.scan(), schema(), t() - 1, t(), steps -> true))
            .stream()
            .filter(question::concerns)
            .toList();
    if (changes.stream().anyMatch(change -> Ids.isTransaction(change.e()))) {
      // Its instant and author are only guessed ahead of its turn.
      reading.markUnrepeatable();
    }
    Iterator<Datom> before =
        isOfNewFamily(question.scan(), next.before.nextFamily())
            ? Collections.emptyIterator()
            : next.before.read(question);
    return question.after(before, changes);
  }

  /** Such an entity has no past to read, whichever id it gets in its turn. */
  private static boolean isOfNewFamily(Scan scan, long nextFamily) {
    long e =
        scan.index() == Index.VAET && scan.soleValue() instanceof Long target
            ? target
            : scan.firstE() == scan.lastE() ? scan.firstE() : Ids.NONE;
    return e >= Ids.of(Math.max(1, nextFamily), 0) && !Ids.isTransaction(e);
  }

  /** A function may change a list after it has passed it. */
  private static Scan copy(Scan scan, int a) {
    return new Scan(
        scan.index(), a, scan.firstE(), scan.lastE(), copy(scan.from()), copy(scan.to()));
  }

  private static Scan.@Nullable Bound copy(Scan.@Nullable Bound bound) {
    return bound != null && bound.value() instanceof List<?> slots
        ? new Scan.Bound(new ArrayList<>(slots), bound.included())
        : bound;
  }

  private static List<Datom> all(Iterator<Datom> datoms) {
    List<Datom> all = new ArrayList<>(1);
    datoms.forEachRemaining(all::add);
    return all;
  }
}
