package dev.varve.rivals;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Claims that are opened and amended, the same for every store, and the right answers about them.
 */
final class Workload {
  static final int ADJUSTERS = 4000;
  static final List<String> CLAIM_FIELDS =
      List.of(
          "number",
          "status",
          "adjuster",
          "reserve",
          "paid",
          "lossdate",
          "severity",
          "touched",
          "policy",
          "losstype",
          "region",
          "insured",
          "summary");
  static final List<String> CHILD_FIELDS =
      List.of("id", "amount", "dated", "party", "category", "remark");

  /** The kinds of row. A claim links to each other kind by an attribute of that name. */
  static final List<String> KINDS = List.of("claim", "exposure", "payment", "note");

  private static final int STATUS = 1;
  private static final int ADJUSTER = 2;
  private static final int RESERVE = 3;
  private static final int MAX_CHILDREN = 200;
  private static final int CHILD_FACTS = 7;

  /**
   * One version of an entity. Its first value is its unique key.
   *
   * @param asserted a bit for each value that is new in this version
   */
  record Row(int kind, Object[] values, int asserted) {
    boolean isClaim() {
      return kind == 0;
    }

    boolean isNew() {
      return asserts(0);
    }

    boolean asserts(int field) {
      return (asserted >> field & 1) != 0;
    }

    int facts() {
      return Integer.bitCount(asserted) + (isNew() && !isClaim() ? 1 : 0);
    }
  }

  /** A change to one claim, whose own row comes first. */
  record Tx(int index, int claim, List<Row> rows) {}

  record Claim(String number, List<Tx> history, List<Row> latest) {}

  final List<Tx> txs = new ArrayList<>();
  final List<Claim> claims = new ArrayList<>();

  private final SplittableRandom random = new SplittableRandom(1);
  private final double[] cumulativeWeights;
  private final int[] claimOfRank;
  private long children;

  /** Ranks so many claims by Zipf's law at 0.99, in a shuffled order. */
  Workload(int ranked) {
    cumulativeWeights = new double[ranked];
    claimOfRank = new int[ranked];
    double sum = 0;
    for (int i = 0; i < ranked; i++) {
      sum += Math.pow(i + 1.0, -0.99);
      cumulativeWeights[i] = sum;
      int other = random.nextInt(i + 1);
      claimOfRank[i] = claimOfRank[other];
      claimOfRank[other] = i;
    }
  }

  static List<String> fields(int kind) {
    return kind == 0 ? CLAIM_FIELDS : CHILD_FIELDS;
  }

  static boolean isLong(int kind, int field) {
    return kind == 0 ? field >= ADJUSTER && field <= 7 : field <= 2;
  }

  /** Adds transactions. Every sixth opens a claim, and the rest amend one that has room. */
  List<Tx> grow(int count) {
    for (int i = 0; i < count; i++) {
      if (i % 6 == 0) {
        open(1 + random.nextInt(3));
        continue;
      }
      int claim = popular(random);
      while (claim >= claims.size() || claims.get(claim).latest().size() > MAX_CHILDREN) {
        claim = popular(random);
      }
      amend(claim);
    }
    return last(count);
  }

  /** Adds a claim without children, and so many revisions of its reserve. */
  List<Tx> revised(int revisions) {
    int claim = open(0);
    for (int i = 0; i < revisions; i++) {
      add(claim, List.of(revise(claim, 0, 1 << RESERVE)));
    }
    return last(revisions + 1);
  }

  int popular(RandomGenerator chance) {
    double drawn = chance.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
    int rank = Arrays.binarySearch(cumulativeWeights, drawn);
    return claimOfRank[rank < 0 ? -rank - 1 : rank];
  }

  /** Returns the values of a claim and of each child, after some of the transactions. */
  List<List<?>> claim(int claim, Predicate<Tx> done) {
    Map<Object, List<?>> entities = new LinkedHashMap<>();
    claims.get(claim).history().stream()
        .filter(done)
        .flatMap(tx -> tx.rows().stream())
        .forEach(row -> entities.put(row.values()[0], Arrays.asList(row.values())));
    return List.copyOf(entities.values());
  }

  /** Returns the number and reserve of an adjuster's open claims. */
  List<List<?>> worklist(long adjuster, Predicate<Tx> done) {
    List<List<?>> rows = new ArrayList<>();
    for (Claim claim : claims) {
      claim.history().reversed().stream()
          .filter(done)
          .findFirst()
          .map(tx -> tx.rows().getFirst().values())
          .filter(values -> values[ADJUSTER].equals(adjuster) && values[STATUS].equals("open"))
          .ifPresent(values -> rows.add(List.of(values[0], values[RESERVE])));
    }
    return rows;
  }

  private List<Tx> last(int count) {
    return List.copyOf(txs.subList(txs.size() - count, txs.size()));
  }

  private int open(int childCount) {
    int claim = claims.size();
    String number = "CLM-" + (10_000_000 + claim);
    List<Row> rows = new ArrayList<>(List.of(created(0, number)));
    rows.getFirst().values()[STATUS] = "open";
    for (int i = 0; i < childCount; i++) {
      rows.add(child());
    }
    claims.add(new Claim(number, new ArrayList<>(), new ArrayList<>(rows)));
    add(claim, rows);
    return claim;
  }

  /**
   * Writes 5 to 40 facts: some to the claim, some to its children, and the rest as new children.
   */
  private void amend(int claim) {
    List<Row> latest = claims.get(claim).latest();
    int size = 5 + (int) (36 * Math.pow(random.nextDouble(), 1.5));
    int born =
        Math.min((size - 1) / CHILD_FACTS, (int) (size * 0.37 / CHILD_FACTS + random.nextDouble()));
    int updates = size - born * CHILD_FACTS;
    int childCount = latest.size() - 1;
    int own = Math.min(10, Math.max((updates + 2) / 3, updates - 5 * childCount));
    int routing = random.nextInt(10) > 0 ? 0 : 1 << (random.nextBoolean() ? STATUS : ADJUSTER);
    List<Row> rows = new ArrayList<>();
    rows.add(revise(claim, 0, pick(routing, own, RESERVE, CLAIM_FIELDS.size())));
    int first = random.nextInt(childCount);
    for (int i = 0, left = updates - own; i < childCount && left > 0; i++, left -= 5) {
      int fields = pick(0, Math.min(5, left), 1, CHILD_FIELDS.size());
      rows.add(revise(claim, 1 + (first + i) % childCount, fields));
    }
    for (int i = 0; i < born; i++) {
      rows.add(child());
      latest.add(rows.getLast());
    }
    add(claim, rows);
  }

  private int pick(int chosen, int count, int from, int to) {
    while (Integer.bitCount(chosen) < count) {
      chosen |= 1 << random.nextInt(from, to);
    }
    return chosen;
  }

  private Row child() {
    return created(random.nextInt(1, KINDS.size()), children++);
  }

  private Row created(int kind, Object key) {
    Object[] values = fields(kind).stream().map(this::value).toArray();
    values[0] = key;
    return new Row(kind, values, (1 << values.length) - 1);
  }

  private Row revise(int claim, int place, int fields) {
    Row old = claims.get(claim).latest().get(place);
    Row row = new Row(old.kind(), old.values().clone(), fields);
    for (int field = 0; field < old.values().length; field++) {
      while (row.asserts(field) && row.values()[field].equals(old.values()[field])) {
        row.values()[field] = value(fields(row.kind()).get(field));
      }
    }
    claims.get(claim).latest().set(place, row);
    return row;
  }

  private Object value(String field) {
    return switch (field) {
      case "status" -> random.nextBoolean() ? "open" : "closed";
      case "adjuster" -> random.nextLong(ADJUSTERS);
      case "reserve", "paid", "amount" -> random.nextLong(10_000_000);
      case "lossdate", "touched", "dated" -> 1_700_000_000_000L + random.nextLong(100_000_000_000L);
      case "severity" -> random.nextLong(10);
      case "losstype", "region", "category" -> "code-" + random.nextInt(50);
      case "summary", "remark" ->
          "Reviewed file " + random.nextInt(1_000_000) + " with party " + random.nextInt(1_000_000);
      default -> "ref-" + random.nextInt(10_000_000);
    };
  }

  private void add(int claim, List<Row> rows) {
    txs.add(new Tx(txs.size(), claim, rows));
    claims.get(claim).history().add(txs.getLast());
  }
}
