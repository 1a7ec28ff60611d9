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
import java.util.Arrays;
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
  /** How many transactions one thread reads in a row. */
  private static final int STRETCH = 1 << 16;

  /** Gives the transactions from one number to another, both included. */
  interface Log {
    Iterable<Transaction> read(long fromT, long toT);
  }

  private final StandardLoad load;
  private final long firstT;
  private final long[] micros;
  private final long[] digests;
  private final Map<Claim, Account> accounts = new HashMap<>();
  private long lastOpeningTick;

  /** The transactions that made a claim's versions after the imported ones. */
  private static final class Account {
    final int importedVersion;

    /** How far each is after the first transaction of the ledger. */
    int[] places = new int[4];

    int count;

    Account(int importedVersion) {
      this.importedVersion = importedVersion;
    }

    int version() {
      return importedVersion + count;
    }

    void add(int place) {
      places = count < places.length ? places : Arrays.copyOf(places, 2 * count);
      places[count++] = place;
    }
  }

  Ledger(StandardLoad load, Log log, long lastT) {
    this.load = load;
    firstT = load.past().lastT() + 1;
    micros = new long[Math.toIntExact(lastT - firstT + 1)];
    digests = new long[micros.length];
    // A rank, a generation and a version for each transaction.
    int[] writes = new int[Math.multiplyExact(3, micros.length)];
    Parallel.each(
        Math.ceilDiv(size(), STRETCH),
        stretch -> {
          long fromT = firstT + (long) stretch * STRETCH;
          Patience.get(() -> read(log, fromT, Math.min(lastT, fromT + STRETCH - 1), writes));
        });
    for (int at = 0; at < size(); at++) {
      enter(at, new Write(new Claim(writes[3 * at], writes[3 * at + 1]), writes[3 * at + 2]));
    }
  }

  /** Returns the last transaction that it read. */
  private long read(Log log, long fromT, long toT, int[] writes) {
    long t = fromT;
    for (Transaction transaction : log.read(fromT, toT)) {
      if (transaction.t() != t) {
        throw new WrongAnswer("the log has transaction %d in place of %d", transaction.t(), t);
      }
      int at = (int) (t++ - firstT);
      Write write = note(at, transaction);
      writes[3 * at] = write.claim().rank();
      writes[3 * at + 1] = write.claim().generation();
      writes[3 * at + 2] = write.version();
    }
    if (t != toT + 1) {
      throw new WrongAnswer("the log ends at %d, not %d", t - 1, toT);
    }
    return toT;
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
    int found =
        Arrays.binarySearch(account.places, 0, account.count, Math.clamp(t - firstT, -1, size()));
    return account.importedVersion + (found >= 0 ? found + 1 : -found - 1);
  }

  /** Checks that the log's facts for a claim are those of its story. */
  void checkFacts(Claim claim) {
    Account account = Objects.requireNonNull(accounts.get(claim));
    List<List<Row>> story = load.stories().history(claim, account.version());
    for (int i = 0; i < account.count; i++) {
      long digest = 0;
      for (Row row : story.get(account.importedVersion + i)) {
        digest += digest(row.attribute(), row.value(), row.added());
      }
      if (digest != digests[account.places[i]]) {
        throw new WrongAnswer(
            "transaction %d does not hold the facts of %s", firstT + account.places[i], claim);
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

  /** Keeps a transaction's instant and digest, and returns the write that its key names. */
  private Write note(int at, Transaction transaction) {
    digests[at] = 0;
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
    if (key == null) {
      throw new WrongAnswer("transaction %d has no key", transaction.t());
    }
    return Write.parse(key);
  }

  private void enter(int at, Write write) {
    long t = firstT + at;
    if (micros[at] <= microsOf(t - 1)) {
      throw new WrongAnswer("transaction %d is no later than the one before", t);
    }
    Account account =
        accounts.computeIfAbsent(write.claim(), claim -> new Account(importedVersion(claim)));
    if (write.version() != account.version() + 1) {
      throw new WrongAnswer("transaction %d is %s, after version %d", t, write, account.version());
    }
    account.add(at);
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
