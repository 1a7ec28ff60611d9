package dev.varve.bench;

import java.util.List;

/** What a wait is counted under. A whole-claim read counts under several. */
enum Measure {
  CLAIM("whole claim"),
  NEWEST("  newest"),
  OWN_WRITE("  own write on another peer"),
  BY_DATE("  past, by date"),
  BY_NUMBER("  past, by number"),
  FIRST_READ("  new to this peer"),
  READ_BEFORE("  read here before"),
  DATALOG("Datalog"),
  WORKLIST("  worklist"),
  TOTALS("  totals for a claim"),
  PARTY("  search by party"),
  HISTORY("history"),
  COMMIT("commit"),
  /** See {@link Visibility}. */
  VISIBLE_EVERYWHERE("commit to every peer"),
  VISIBLE("  to any one peer"),
  /** How old the peer's settled date is, at random moments. Needs clocks that agree. */
  STALENESS("age of a peer's basis"),
  /** A claim counts as open until another has taken its rank. Own writes are neither. */
  OPEN("whole claim, open"),
  CLOSED("whole claim, closed"),
  COMPUTING("computing"),
  QUEUED("for a core"),
  PAUSED("collecting"),
  /** No thread was free, or the timer was late, as when the host takes the core. */
  LATE("starting late"),
  /** Asleep in the call: for a relay, storage or a lock. */
  BLOCKED("for a reply"),
  /** See {@link Pauses}. Drivers that only write are left out. */
  PAUSE("a peer's young pause"),
  FULL_COLLECTION("a peer's full collection");

  /** The largest part of the wait, for the whole claims in the sample of {@link Anatomy}. */
  static final List<Measure> CAUSES = List.of(COMPUTING, QUEUED, PAUSED, LATE, BLOCKED);

  /** Every whole claim counts under exactly one of these. */
  static final List<Measure> KINDS = List.of(OPEN, CLOSED, OWN_WRITE);

  /** Every read counts under exactly one of these. */
  static final List<Measure> READS = List.of(CLAIM, DATALOG, HISTORY);

  private final String label;

  Measure(String label) {
    this.label = label;
  }

  @SuppressWarnings("EnumOrdinal") // Only the same build reads a tally.
  int bit() {
    return 1 << ordinal();
  }

  static int bits(Measure... measures) {
    int bits = 0;
    for (Measure measure : measures) {
      bits |= measure.bit();
    }
    return bits;
  }

  String label() {
    return label;
  }
}
