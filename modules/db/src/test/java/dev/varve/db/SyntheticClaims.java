package dev.varve.db;

import dev.varve.db.pull.PullPattern;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Instants;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import dev.varve.model.ValueType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;

/** Writes frames like those of the standard load, without the cost of the transaction rules. */
final class SyntheticClaims {
  static final PullPattern WHOLE_CLAIM =
      PullPattern.parse(
          "[* {:claim/party [:party/name]} {:claim/notes [* {:claim/party [:party/name]}]}]");
  static final Keyword NUMBER = new Keyword("claim/number");
  static final int PARTIES = 20_000;

  private static final int PART_KEY = 140;
  private static final int DATE = 141;
  private static final int CODE = 142;

  final List<Frame> frames = new ArrayList<>();
  final Schema schema;
  final List<Claim> claims = new ArrayList<>();
  final RandomGenerator random = new SplittableRandom(7);

  private final List<Datom> pending = new ArrayList<>();
  private long t = 2;

  static final class Claim {
    long e;
    String number;
    BigDecimal amount;
    int parts;

    /** The t of each of its transactions, and how many facts it had then. */
    final List<long[]> sizes = new ArrayList<>();

    long[] latest() {
      return sizes.getLast();
    }
  }

  SyntheticClaims() {
    Ledger ledger = new Ledger();
    ledger
        .define(PART_KEY, "part/key", ValueType.UUID, false)
        .set(PART_KEY, BuiltIns.UNIQUE, BuiltIns.UNIQUE_IDENTITY);
    ledger
        .define(DATE, "part/date", ValueType.INSTANT, false)
        .define(CODE, "part/code", ValueType.KEYWORD, false)
        .commit();
    frames.addAll(ledger.frames);
    schema = ledger.schema(2);
    for (int party = 1; party <= PARTIES; party++) {
      add(Ids.of(party, 0), Ledger.NAME, text(14));
      if (party % 20 == 0) {
        commit();
      }
    }
  }

  /** Opens a claim of six facts. */
  Claim open() {
    Claim claim = new Claim();
    claim.e = Ids.of(1 + PARTIES + claims.size(), 0);
    claim.number = "C-" + (10_000_000 + claims.size());
    claim.amount = amount();
    claims.add(claim);
    add(claim.e, Ledger.NUMBER, claim.number);
    add(claim.e, Ledger.STATUS, new Keyword("status/open"));
    add(claim.e, Ledger.AMOUNT, claim.amount);
    add(claim.e, Ledger.BODY, text(200));
    add(claim.e, Ledger.PARTY, party(claim));
    add(claim.e, DATE, Instants.ofMicros(random.nextLong(1L << 50)));
    commit();
    claim.sizes.add(new long[] {t, 6});
    return claim;
  }

  /** Revises a claim's amount, and adds parts of six facts each. Three make 23 datoms in all. */
  Frame grow(Claim claim, int parts) {
    pending.add(new Datom(claim.e, Ledger.AMOUNT, claim.amount, t + 1, false));
    claim.amount = claim.amount.add(amount());
    add(claim.e, Ledger.AMOUNT, claim.amount);
    for (int i = 0; i < parts; i++) {
      long part = claim.e + ++claim.parts;
      add(claim.e, Ledger.NOTES, part);
      add(part, PART_KEY, new UUID(random.nextLong(), random.nextLong()));
      add(part, Ledger.AMOUNT, amount());
      add(part, DATE, Instants.ofMicros(random.nextLong(1L << 50)));
      add(part, CODE, new Keyword("cost/type-" + random.nextInt(12)));
      switch (claim.parts % 5) {
        case 0 -> add(part, Ledger.BODY, text(200));
        case 1, 2 -> add(part, Ledger.PARTY, party(claim));
        default -> add(part, Ledger.TAGS, random.nextLong(1000));
      }
    }
    Frame frame = commit();
    claim.sizes.add(new long[] {t, 6 + 6L * claim.parts});
    return frame;
  }

  /** Counts the facts in a pulled claim, leaving out those of its parties. */
  static int facts(Map<Keyword, Object> row) {
    int facts = row.size() - 1;
    if (row.get(new Keyword("claim/notes")) instanceof List<?> parts) {
      for (Object part : parts) {
        facts += ((Map<?, ?>) part).size();
      }
      facts--;
    }
    return facts;
  }

  private Frame commit() {
    long tx = Ids.transaction(t + 1);
    add(tx, BuiltIns.TX_INSTANT, Instants.ofMicros(10 * (t + 1)));
    add(tx, BuiltIns.TX_AUTHOR, "peer-" + t % 500);
    add(tx, BuiltIns.TX_KEY, text(22));
    t++;
    frames.add(Frame.of(t, 10 * t, pending, Map.of(), 0));
    pending.clear();
    return frames.getLast();
  }

  private void add(long e, int a, Object v) {
    pending.add(new Datom(e, a, v, t + 1, true));
  }

  /** Each claim has four parties. */
  private long party(Claim claim) {
    return Ids.of(1 + (Ids.family(claim.e) * 7919 + random.nextInt(4) * 4001L) % PARTIES, 0);
  }

  private BigDecimal amount() {
    return BigDecimal.valueOf(1 + random.nextInt(5_000_000), 2);
  }

  private String text(int length) {
    return random
        .ints(length, 'a', 'z' + 1)
        .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
        .toString();
  }
}
