package dev.varve.bench;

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
  /** How old the peer's settled date is, at random moments. Needs clocks that agree. */
  STALENESS("age of a peer's basis");

  private final String label;

  Measure(String label) {
    this.label = label;
  }

  String label() {
    return label;
  }
}
