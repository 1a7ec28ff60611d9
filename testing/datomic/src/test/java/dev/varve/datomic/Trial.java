package dev.varve.datomic;

import dev.varve.api.Database;
import dev.varve.api.Fact;
import dev.varve.datomic.Restater.Restated;
import dev.varve.model.Attribute;
import dev.varve.model.Index;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/** One seed: a schema, transactions that change data and schema, and reads at many moments. */
final class Trial {
  static final String TRANSACTIONS = "transactions (non-empty: saved)";
  private static final int ROUNDS = 4;
  private static final int TRANSACTIONS_A_ROUND = 35;
  private static final int VIEWS_A_ROUND = 10;
  private static final int QUERIES_A_VIEW = 25;
  static final int QUERIES = ROUNDS * VIEWS_A_ROUND * QUERIES_A_VIEW;

  private final String origin;
  private final Dice dice;
  private final Twins twins;
  private final Report report;
  private final SchemaGenerator schemas;
  private final AtomicLong serials = new AtomicLong(-100);
  private final Set<String> asked = new HashSet<>();
  private boolean inStep = true;

  private Trial(long seed, Twins twins, Report report) {
    this.origin = "seed " + seed;
    this.dice = new Dice(seed);
    this.twins = twins;
    this.report = report;
    this.schemas = new SchemaGenerator(dice);
  }

  static void run(long seed, Path directory, Report report) {
    try (Twins twins = new Twins(directory, seed % 2 == 0)) {
      new Trial(seed, twins, report).run();
    }
  }

  private void run() {
    transact(schemas.first(), Set.of("schema"));
    if (dice.percent(60)) {
      transact(List.of(schemas.composite(twins.varve().schema())), Set.of("schema: new composite"));
    }
    for (int round = 0; round < ROUNDS; round++) {
      // Rounds without a change of schema let Datomic's own as-of be the reference.
      boolean changesSchema = round > 0 && dice.percent(50);
      for (int i = 0; i < TRANSACTIONS_A_ROUND && inStep; i++) {
        if (changesSchema && dice.percent(20)) {
          Map.Entry<String, Object> change = schemas.change(twins.varve().schema());
          transact(List.of(change.getValue()), Set.of("schema: " + change.getKey()));
        } else {
          TxGenerator generated = new TxGenerator(dice, twins.view(twins.t(), 0, false), serials);
          transact(generated.data(), generated.features());
        }
      }
      for (int i = 0; i < VIEWS_A_ROUND && inStep; i++) {
        read(anyView(), anyView());
      }
    }
  }

  private void transact(List<?> data, Set<String> features) {
    String request = origin + " after t " + twins.t() + " transact " + Answers.text(data);
    Outcome datomic = twins.tryInDatomic(data);
    Outcome varve = twins.tryInVarve(data);
    Restated forDatomic = new Restated(data, Map.of());
    Difference suspect = datomic.refused() ? Restater.suspect(datomic.refusal()) : null;
    if (suspect != null && !varve.refused()) {
      Restater restater = new Restater(twins, data);
      Restated plainer = restater.plainer(datomic.refusal());
      if (!restater.namesTwoEntities() && !twins.tryInDatomic(plainer.data()).refused()) {
        // Both are saved below, and have to become the same facts.
        report.difference(suspect);
        forDatomic = plainer;
        datomic = varve;
      }
    }
    boolean ambiguous =
        !datomic.refused()
            && varve.refused()
            && varve.refusal().contains("another value identifies the same tempid")
            && new Restater(twins, data).namesTwoEntities();
    if (ambiguous) {
      report.difference(Difference.TWO_IDENTITIES);
    }
    boolean saved = !ambiguous && report.judge(request, datomic, varve) && !varve.refused();
    if (saved) {
      Twins.Saved facts = twins.save(data, new Consequences(twins, report).spelledOut(forDatomic));
      Set<Object> theirs = new HashSet<>(facts.datomic());
      Set<Object> ours = new HashSet<>(facts.varve());
      inStep = facts.paired() && theirs.equals(ours);
      if (!inStep) {
        theirs.removeAll(facts.varve());
        ours.removeAll(facts.datomic());
        report.mismatch(
            request + (facts.paired() ? "" : " (the entities do not pair up)"),
            "only " + Answers.text(theirs),
            "only " + Answers.text(ours));
      }
    } else if (varve.refused() && !twins.saveInVarve(data).refused()) {
      report.mismatch(request, "(Varve's with) " + varve, "saved by the transactor");
      inStep = false;
    }
    checkUniqueValues(request);
    report.count(TRANSACTIONS, saved);
    features.forEach(feature -> report.count("transaction: " + feature, saved));
  }

  /** Scans by entity, so as not to rely on the index that enforces uniqueness. */
  private void checkUniqueValues(String request) {
    Database db = twins.varve();
    Set<Object> held = new HashSet<>();
    for (Attribute attribute : db.schema().attributes()) {
      if (attribute.isUnique()) {
        for (Fact fact : db.datoms(Index.AEVT, attribute.ident())) {
          if (!held.add(List.of(fact.a(), fact.v()))) {
            report.mismatch(request, "one holder of a unique value", "another: " + fact);
          }
        }
      }
    }
    report.count("checks of every unique value", !held.isEmpty());
  }

  private void read(View view, View other) {
    for (int goal = asked.size() + QUERIES_A_VIEW; asked.size() < goal; ) {
      new QueryComparison(dice, twins.translator(), view, report, origin, asked).run(other);
      new ReadComparison(dice, twins, view, report, origin).run();
    }
  }

  private View anyView() {
    while (true) {
      long t = dice.percent(45) ? twins.t() : twins.t() - dice.below((int) twins.t() * 3 / 4 + 1);
      View view = twins.view(t, dice.percent(15) ? 1 + dice.below((int) t) : 0, dice.percent(15));
      if (!view.facts().isEmpty() && !view.holding().isEmpty()) {
        return view;
      }
    }
  }
}
