package dev.varve.node.functions;

import dev.varve.db.Db;
import dev.varve.db.history.HeapSize;
import dev.varve.db.rights.HiddenFact;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import dev.varve.model.VarveException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Reads for one call in a {@link Worker}. What it holds is bounded, whatever the call does. */
final class Answers {
  /** A scan that has been dropped is read again up to its place. */
  private static final int OPEN_SCANS = 32;

  private static final int FIRST_PAGE = 4;
  private static final int PAGE_BYTES = 256 << 10;

  private final Db root;
  private final LinkedHashMap<Long, Iterator<Datom>> open = new LinkedHashMap<>();

  Answers(Db root) {
    this.root = root;
  }

  /** The database itself remembers a failure that the call must not outlive. */
  Wire.Body to(Wire.Read read) {
    try {
      Db db = root;
      for (Wire.Step step : read.view()) {
        db =
            switch (step) {
              case Wire.AsOf(long t) -> db.asOf(t);
              case Wire.With with -> db.with(with.frame());
            };
      }
      return answer(db, read.question());
    } catch (RuntimeException | Error e) {
      return Wire.Failed.of(e instanceof CompletionException ? VarveException.from(e) : e);
    }
  }

  private Wire.Body answer(Db db, Wire.Question question) {
    return switch (question) {
      case Wire.OfDb of -> answer(db, of.method(), of.arguments());
      case Wire.OfSchema of -> answer(db.schema().asOf(of.asOf()), of.method(), of.argument());
      case Wire.FactsOfEach of -> factsOfSome(db, of);
      case Wire.Coerce of -> new Wire.Value(db.coerce(of.attribute(), of.given()));
      case Wire.Estimate of -> new Wire.Value(db.estimate(of.scan()));
      case Wire.Prefetch of -> {
        db.prefetch(of.scans()).join();
        yield new Wire.Value(null);
      }
      case Wire.Page page -> page(db, page);
    };
  }

  private static Wire.Body answer(Db db, Wire.DbMethod method, List<Object> given) {
    return switch (method) {
      case T -> new Wire.Value(db.t());
      case ATTRIBUTE -> attribute(db.attribute(given.getFirst()));
      case ATTRIBUTE_EVER -> attribute(db.attributeEver(given.getFirst()));
      case ENTITY -> new Wire.Value(db.entity((Keyword) given.getFirst()));
      case RESOLVE -> new Wire.Value(db.resolve(given.getFirst()));
      case LOOKUP -> new Wire.Value(db.lookup((int) number(given, 0), given.getLast()));
      case FACTS -> new Wire.Facts(db.facts(number(given, 0), (int) number(given, 1)), false);
      case ATTRIBUTES_OF -> {
        List<Integer> all = new ArrayList<>();
        db.attributesOf(number(given, 0)).forEachRemaining(all::add);
        yield new Wire.Value(all);
      }
      case EXISTS -> new Wire.Value(db.exists(number(given, 0)));
      case T_AT -> new Wire.Value(db.tAt(number(given, 0)).join());
      case NEXT_FAMILY -> new Wire.Value(db.nextFamily());
      case NEXT_MEMBER -> new Wire.Value(db.nextMember(number(given, 0)));
    };
  }

  private static Wire.Body answer(Schema schema, Wire.SchemaMethod method, Object given) {
    return switch (method) {
      case T -> new Wire.Value(schema.t());
      case ATTRIBUTE ->
          attribute(
              given instanceof Keyword name
                  ? schema.attribute(name)
                  : schema.attribute((long) (Long) given));
      case ATTRIBUTES -> new Wire.Attributes(schema.attributes());
      case ENTITY -> new Wire.Value(schema.entity((Keyword) given));
      case IDENT -> new Wire.Value(schema.ident((Long) given));
      case NAMES -> new Wire.Value(schema.names((Long) given));
      case WAS_EVER_NAMED -> new Wire.Value(schema.wasEverNamed((Long) given));
    };
  }

  /**
   * Only the first has been asked for, so another that is too large or hidden is left to be asked
   * for.
   */
  private static Wire.Body factsOfSome(Db db, Wire.FactsOfEach asked) {
    List<Wire.Facts> each = new ArrayList<>();
    long bytes = 0;
    try {
      for (int i = 0; i < asked.entities().size() && bytes < PAGE_BYTES; i++) {
        List<Datom> facts = db.facts(asked.entities().get(i), asked.a());
        bytes += facts.stream().mapToLong(HeapSize::ofDatom).sum();
        if (i == 0 || bytes < PAGE_BYTES) {
          each.add(new Wire.Facts(facts, false));
        }
      }
    } catch (VarveException e) {
      if (each.isEmpty()) {
        throw e;
      }
      HiddenFact.dismiss(e);
    }
    return new Wire.FactsOfSome(each);
  }

  /** Pages double, so that a call which wants one datom does not pay for many. */
  private Wire.Body page(Db db, Wire.Page asked) {
    Iterator<Datom> datoms = open.remove(asked.stream());
    if (datoms == null) {
      Long afterT = asked.afterT();
      datoms = afterT == null ? db.scan(asked.scan()) : db.history(asked.scan(), afterT);
      for (long left = asked.had(); left > 0; left--) {
        datoms.next();
      }
    }
    List<Datom> page = new ArrayList<>();
    long most = Math.max(FIRST_PAGE, asked.had());
    boolean more = true;
    try {
      for (long bytes = 0; page.size() < most && bytes < PAGE_BYTES && datoms.hasNext(); ) {
        page.add(datoms.next());
        bytes += HeapSize.ofDatom(page.getLast());
      }
      more = datoms.hasNext();
    } catch (VarveException e) {
      // The call may stop before it comes to a hidden fact.
      if (page.isEmpty() || !HiddenFact.dismiss(e)) {
        throw e;
      }
    }
    if (more && asked.had() > 0) {
      open.put(asked.stream(), datoms);
      if (open.size() > OPEN_SCANS) {
        open.pollFirstEntry();
      }
    }
    return new Wire.Facts(page, more);
  }

  private static long number(List<Object> given, int at) {
    return (Long) given.get(at);
  }

  private static Wire.Body attribute(@Nullable Attribute found) {
    return new Wire.Attributes(found == null ? List.of() : List.of(found));
  }
}
