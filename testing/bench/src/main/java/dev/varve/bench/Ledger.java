package dev.varve.bench;

import dev.varve.api.Fact;
import dev.varve.api.Transaction;
import dev.varve.model.Ids;
import dev.varve.model.Instants;
import dev.varve.model.Keyword;
import dev.varve.oracle.Dice;
import dev.varve.oracle.load.Claim;
import dev.varve.oracle.load.ClaimsSchema;
import dev.varve.oracle.load.Reports;
import dev.varve.oracle.load.Row;
import dev.varve.oracle.load.StandardLoad;
import dev.varve.oracle.load.Write;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The log after the imported past, by claim. Building it proves that numbers have no gap, instants
 * rise, and each claim's writes are there once and in order. Takes about 40 bytes a transaction.
 */
final class Ledger {
  private final StandardLoad load;
  private final long firstT;
  private final long[] micros;
  private final long[] digests;
  private final Map<Claim, Account> accounts = new HashMap<>();
  private long lastOpeningTick;

  /** The transactions that made a claim's versions after the imported ones. */
  private record Account(int importedVersion, List<Long> ts) {
    int version() {
      return importedVersion + ts.size();
    }
  }

  Ledger(StandardLoad load, Iterable<Transaction> log, long lastT) {
    this.load = load;
    firstT = load.past().lastT() + 1;
    micros = new long[Math.toIntExact(lastT - firstT + 1)];
    digests = new long[micros.length];
    long t = firstT;
    for (Transaction transaction : log) {
      if (transaction.t() != t) {
        throw new WrongAnswer("the log has transaction %d in place of %d", transaction.t(), t);
      }
      add(transaction);
      t++;
    }
    if (t != lastT + 1) {
      throw new WrongAnswer("the log ends at %d, not %d", t - 1, lastT);
    }
  }

  int size() {
    return micros.length;
  }

  Set<Claim> claims() {
    return accounts.keySet();
  }

  int versionAt(Claim claim, long t) {
    Account account = accounts.get(claim);
    if (account == null) {
      return importedVersion(claim);
    }
    int found = Collections.binarySearch(account.ts(), t);
    return account.importedVersion() + (found >= 0 ? found + 1 : -found - 1);
  }

  /** Checks that the log's facts for a claim are those of its story. */
  void checkFacts(Claim claim) {
    Account account = Objects.requireNonNull(accounts.get(claim));
    List<List<Row>> story = load.stories().history(claim, account.version());
    for (int i = 0; i < account.ts().size(); i++) {
      long digest = 0;
      for (Row row : story.get(account.importedVersion() + i)) {
        digest += digest(row.attribute(), row.value(), row.added());
      }
      if (digest != digests[(int) (account.ts().get(i) - firstT)]) {
        throw new WrongAnswer(
            "transaction %d does not hold the facts of %s", account.ts().get(i), claim);
      }
    }
  }

  void check(Evidence.Statement statement) {
    long t = statement.t();
    long lastT = firstT + size() - 1;
    if (t > lastT) {
      throw new WrongAnswer("the log ends at %d, and has lost %s", lastT, statement);
    }
    int version = versionAt(statement.claim(), t);
    if (version != statement.version()
        || (statement.committed() && versionAt(statement.claim(), t - 1) == version)) {
      throw new WrongAnswer("the log has version %d at that point, against %s", version, statement);
    }
    boolean dated =
        statement.committed()
            ? statement.micros() == microsOf(t)
            : statement.micros() == Evidence.NO_DATE
                || (microsOf(t) <= statement.micros()
                    && (t == lastT || statement.micros() < microsOf(t + 1)));
    if (!dated) {
      throw new WrongAnswer(
          "the log dates transaction %d at %d, against %s", t, microsOf(t), statement);
    }
  }

  void check(Evidence.Listing listing) {
    if (listing.t() >= firstT + size()) {
      throw new WrongAnswer("the log has lost the basis of %s", listing);
    }
    long pastTicks = load.scale().pastTicks();
    QueryChecker.check(
        load.reports(),
        listing,
        new Reports.Versions(
            pastTicks,
            Math.max(pastTicks, lastOpeningTick + 1),
            claim -> versionAt(claim, listing.t())));
  }

  private void add(Transaction transaction) {
    long t = transaction.t();
    int at = (int) (t - firstT);
    String key = null;
    for (Fact fact : transaction.facts()) {
      if (!Ids.isTransaction(fact.e())) {
        digests[at] +=
            digest(
                fact.a().text(),
                fact.v() instanceof Keyword code ? code.text() : fact.v(),
                fact.added());
      } else if (fact.a().text().equals("db/txKey")) {
        key = (String) fact.v();
      }
    }
    micros[at] = Instants.toMicros(transaction.provenance().instant());
    if (key == null || micros[at] <= microsOf(t - 1)) {
      throw new WrongAnswer("transaction %d has no key, or is no later than the one before", t);
    }
    Write write = Write.parse(key);
    Account account =
        accounts.computeIfAbsent(
            write.claim(), claim -> new Account(importedVersion(claim), new ArrayList<>()));
    if (write.version() != account.version() + 1) {
      throw new WrongAnswer("transaction %d is %s, after version %d", t, write, account.version());
    }
    account.ts().add(t);
    if (write.version() == 1) {
      lastOpeningTick = Math.max(lastOpeningTick, load.schedule().tickOf(write));
    }
  }

  private long microsOf(long t) {
    return t < firstT ? Instants.toMicros(load.past().instant(t)) : micros[(int) (t - firstT)];
  }

  private int importedVersion(Claim claim) {
    return load.schedule().version(claim, load.scale().pastTicks());
  }

  private static long digest(String attribute, @Nullable Object value, boolean added) {
    int hash = ClaimsSchema.isRef(attribute) ? 0 : Objects.hashCode(value);
    return new Dice(attribute.hashCode(), hash, added ? 1 : 0).bits();
  }
}
