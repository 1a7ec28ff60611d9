package dev.varve.tx;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Keyword;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Shows a database as if its restore had skipped one number or id, so that nothing in it has that.
 * It serves only for a {@link Trial}.
 */
final class Renumbered {
  /** The last id that an entity which is created with an ident can get. */
  static final long UNUSED_ID = Ids.MEMBERS_PER_FAMILY - 1;

  private final LongUnaryOperator shownT;
  private final LongUnaryOperator realT;

  /** The id that changes places with {@link #UNUSED_ID}. */
  private final long swapped;

  private Renumbered(LongUnaryOperator shownT, LongUnaryOperator realT, long swapped) {
    this.shownT = shownT;
    this.realT = realT;
    this.swapped = swapped;
  }

  /** The first transaction after the fork follows this number, which thus stands for the fork. */
  static Renumbered pastTransaction(long forkT, long lostT) {
    long gap = lostT - forkT;
    return new Renumbered(
        t -> t > forkT ? t + gap : t, t -> t > forkT ? Math.max(forkT, t - gap) : t, UNUSED_ID);
  }

  static Renumbered withoutId(long e) {
    return new Renumbered(t -> t, t -> t, e);
  }

  Db of(Db db) {
    return (Db)
        Proxy.newProxyInstance(
            Db.class.getClassLoader(),
            new Class<?>[] {Db.class},
            (_, method, arguments) -> {
              try {
                if (arguments != null) {
                  makeReal(db, method.getName(), arguments);
                }
                return shown(db, method.getName(), method.invoke(db, arguments));
              } catch (InvocationTargetException e) {
                throw e.getTargetException();
              }
            });
  }

  private void makeReal(Db db, String method, @Nullable Object[] arguments) {
    if (arguments[0] instanceof Scan scan) {
      arguments[0] = real(db, scan);
      if (arguments[arguments.length - 1] instanceof Long afterT) {
        arguments[arguments.length - 1] = realT.applyAsLong(afterT);
      }
    } else if (arguments[0] instanceof Long number) {
      switch (method) {
        case "asOf" -> arguments[0] = realT.applyAsLong(number);
        case "resolve", "facts", "attributesOf", "exists" -> arguments[0] = id(number, realT);
        default -> {}
      }
    }
  }

  private Scan real(Db db, Scan scan) {
    Scan real = scan.entities(id(scan.firstE(), realT), id(scan.lastE(), realT));
    if (scan.soleValue() instanceof Long e && (scan.index() == Index.VAET || isRef(db, scan.a()))) {
      Scan.Bound bound = new Scan.Bound(id(e, realT), true);
      return new Scan(real.index(), real.a(), real.firstE(), real.lastE(), bound, bound);
    }
    return real;
  }

  private @Nullable Object shown(Db db, String method, @Nullable Object result) {
    return switch (result) {
      case Db other -> of(other);
      case Schema schema -> swapped == UNUSED_ID ? schema : new Names(schema);
      case Datom fact ->
          new Datom(
              id(fact.e(), shownT),
              fact.a(),
              isRef(db, fact.a()) ? (Object) id((Long) fact.v(), shownT) : fact.v(),
              shownT.applyAsLong(fact.t()),
              fact.added());
      case List<?> facts when method.equals("facts") ->
          facts.stream().map(fact -> shown(db, method, fact)).toList();
      case Iterator<?> facts ->
          new Iterator<@Nullable Object>() {
            @Override
            public boolean hasNext() {
              return facts.hasNext();
            }

            @Override
            public @Nullable Object next() {
              return shown(db, method, facts.next());
            }
          };
      case Long t when method.equals("t") -> shownT.applyAsLong(t);
      case Long e when List.of("resolve", "entity", "lookup").contains(method) -> id(e, shownT);
      case null, default -> result;
    };
  }

  private long id(long e, LongUnaryOperator ofT) {
    if (Ids.isTransaction(e) && e < Ids.LIMIT) {
      return Ids.transaction(ofT.applyAsLong(Ids.t(e)));
    }
    return e == swapped ? UNUSED_ID : e == UNUSED_ID ? swapped : e;
  }

  private static boolean isRef(Db db, int a) {
    Attribute attribute = db.schema().attribute(a);
    return attribute != null && attribute.isRef();
  }

  /** Attributes keep their ids, which facts have too. */
  private final class Names extends Schema {
    private final Schema real;

    Names(Schema real) {
      this.real = real;
    }

    @Override
    public long t() {
      return real.t();
    }

    @Override
    public Schema asOf(long basis) {
      return new Names(real.asOf(basis));
    }

    @Override
    public @Nullable Attribute attribute(long id) {
      return real.attribute(id);
    }

    @Override
    public @Nullable Attribute attribute(Keyword name) {
      return real.attribute(name);
    }

    @Override
    public List<Attribute> attributes() {
      return real.attributes();
    }

    @Override
    public long entity(Keyword ident) {
      return id(real.entity(ident), shownT);
    }

    @Override
    public @Nullable Keyword ident(long e) {
      return real.ident(id(e, realT));
    }

    @Override
    public boolean wasEverNamed(long e) {
      return real.wasEverNamed(id(e, realT));
    }
  }
}
