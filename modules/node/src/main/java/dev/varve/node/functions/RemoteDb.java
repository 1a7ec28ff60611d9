package dev.varve.node.functions;

import dev.varve.db.Db;
import dev.varve.db.memory.Allowance;
import dev.varve.model.Attribute;
import dev.varve.model.Coercion;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Keyword;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.Unordered;
import dev.varve.model.VarveException;
import dev.varve.node.functions.Wire.DbMethod;
import dev.varve.runtime.Unit;
import dev.varve.tx.protocol.EncodedRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A database as a call in a {@link Worker} sees it. The node's {@link Answers} does the reading.
 */
final class RemoteDb implements Db {
  private static final AtomicLong STREAMS = new AtomicLong();

  /**
   * One look-up of a name in so many is made again, so that a loop comes to the node, which can end
   * it.
   */
  private static final int ASKED_AGAIN = 1024;

  private final Worker.Call call;
  private final List<Wire.Step> view;

  private final Schema schema;
  private final ReadAhead ahead = new ReadAhead(this::ask);
  private final Map<Object, Optional<Attribute>> attributes = new ConcurrentHashMap<>();
  private final AtomicInteger spared = new AtomicInteger();

  RemoteDb(Worker.Call call, List<Wire.Step> view) {
    this.call = call;
    this.view = view;

    this.schema =
        new RemoteSchema(question -> call.ask(new Wire.Read(view, question)), Long.MAX_VALUE);
  }

  @Override
  public long t() {
    return (Long) valueIn(ask(DbMethod.T));
  }

  @Override
  public Schema schema() {
    return schema;
  }

  @Override
  public Db asOf(long earlierT) {
    Db earlier = after(new Wire.AsOf(earlierT));
    // A walk back through time must not make each read repeat it.
    return !view.isEmpty() && view.getLast() instanceof Wire.AsOf
        ? new RemoteDb(call, plus(view.subList(0, view.size() - 1), new Wire.AsOf(earlierT)))
        : earlier;
  }

  @Override
  public Db with(Frame frame) {
    return after(new Wire.With(frame));
  }

  @Override
  public @Nullable Attribute attribute(Object name) {
    boolean isFixed = name instanceof String || name instanceof Keyword;
    Optional<Attribute> known = isFixed ? attributes.get(name) : null;
    if (known == null || spared.incrementAndGet() % ASKED_AGAIN == 0) {
      known = Optional.ofNullable(RemoteSchema.attributeIn(ask(DbMethod.ATTRIBUTE, name)));
      if (isFixed) {
        attributes.put(name, known);
      }
    }
    return known.orElse(null);
  }

  @Override
  public @Nullable Attribute attributeEver(Object name) {
    return RemoteSchema.attributeIn(ask(DbMethod.ATTRIBUTE_EVER, name));
  }

  @Override
  public long entity(Keyword ident) {
    return (Long) valueIn(ask(DbMethod.ENTITY, ident));
  }

  @Override
  public long resolve(@Nullable Object entity) {
    if (entity == null) {
      throw VarveException.invalid("null is not an entity");
    }
    return (Long) valueIn(ask(DbMethod.RESOLVE, entity));
  }

  @Override
  public @Nullable Object coerce(Attribute attribute, @Nullable Object given) {
    if (given == null) {
      // A request's arguments may hold it, and no type takes it.
      return Coercion.to(attribute.type(), null);
    }
    return ((Wire.Value) ask(new Wire.Coerce(attribute, sendable(given)))).value();
  }

  @Override
  public long lookup(int a, Object v) {
    return (Long) valueIn(ask(DbMethod.LOOKUP, a, v));
  }

  @Override
  public List<Datom> facts(long e) {
    return facts(e, Scan.ANY);
  }

  @Override
  public List<Datom> facts(long e, int a) {
    return new ArrayList<>(ahead.facts(e, a));
  }

  @Override
  public Iterator<Integer> attributesOf(long e) {
    return ((List<?>) valueIn(ask(DbMethod.ATTRIBUTES_OF, e)))
        .stream().map(a -> ((Long) a).intValue()).iterator();
  }

  @Override
  public boolean exists(long e) {
    return (Boolean) valueIn(ask(DbMethod.EXISTS, e));
  }

  @Override
  public Iterator<Datom> scan(Scan scan) {
    return new Pages(scan, null);
  }

  @Override
  public Iterator<Datom> history(Scan scan, long afterT) {
    return new Pages(scan, afterT);
  }

  @Override
  public long estimate(Scan scan) {
    return (Long) valueIn(ask(new Wire.Estimate(withoutSets(scan))));
  }

  @Override
  public CompletableFuture<Unit> prefetch(List<Scan> scans) {
    ask(new Wire.Prefetch(scans));
    return Unit.done();
  }

  @Override
  public CompletableFuture<Long> tAt(long instantMicros, List<Scan> lookups) {
    return CompletableFuture.completedFuture((Long) valueIn(ask(DbMethod.T_AT, instantMicros)));
  }

  @Override
  public Allowance allowance() {
    throw new UnsupportedOperationException("a function has no share in its node's memory");
  }

  @Override
  public long nextFamily() {
    return (Long) valueIn(ask(DbMethod.NEXT_FAMILY));
  }

  @Override
  public int nextMember(long family) {
    return ((Long) valueIn(ask(DbMethod.NEXT_MEMBER, family))).intValue();
  }

  static Object valueIn(Wire.Body answer) {
    return Objects.requireNonNull(((Wire.Value) answer).value());
  }

  private Db after(Wire.Step step) {
    List<Wire.Step> steps = plus(view, step);
    // A step that is not allowed must fail here.
    call.ask(new Wire.Read(steps, new Wire.OfDb(DbMethod.T, List.of())));
    return new RemoteDb(call, steps);
  }

  private static List<Wire.Step> plus(List<Wire.Step> steps, Wire.Step last) {
    List<Wire.Step> all = new ArrayList<>(steps);
    all.add(last);
    return all;
  }

  private Wire.Body ask(DbMethod method, Object... arguments) {
    return ask(new Wire.OfDb(method, Arrays.stream(arguments).map(RemoteDb::sendable).toList()));
  }

  /** On the wire a set would become a list. */
  private static Object sendable(Object given) {
    Object value = EncodedRequest.canonical(given);
    Unordered.requireNoneIn(value);
    return value;
  }

  private static Scan withoutSets(Scan scan) {
    Unordered.requireNoneIn(scan.from() == null ? null : scan.from().value());
    Unordered.requireNoneIn(scan.to() == null ? null : scan.to().value());
    return scan;
  }

  private Wire.Body ask(Wire.Question question) {
    return call.ask(new Wire.Read(view, question));
  }

  private final class Pages implements Iterator<Datom> {
    private final long stream = STREAMS.incrementAndGet();
    private final Scan scan;
    private final @Nullable Long afterT;
    private Iterator<Datom> page = Collections.emptyIterator();
    private long had;
    private boolean more = true;

    Pages(Scan scan, @Nullable Long afterT) {
      this.scan = withoutSets(scan);
      this.afterT = afterT;
    }

    @Override
    public boolean hasNext() {
      if (!page.hasNext() && more) {
        Wire.Facts facts =
            (Wire.Facts) ask(new Wire.Page(had == 0 ? 0 : stream, scan, afterT, had));
        ahead.list(facts.datoms());
        page = facts.datoms().iterator();
        had += facts.datoms().size();
        more = facts.more();
      }
      return page.hasNext();
    }

    @Override
    public Datom next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      return page.next();
    }
  }
}
