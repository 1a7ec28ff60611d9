package dev.varve.bench;

import dev.varve.oracle.load.Claim;
import dev.varve.oracle.load.People;

/** The standard load's Datalog reads. Each is about a claim, or about someone that it names. */
enum Question {
  WORKLIST(
      Measure.WORKLIST,
      """
      [:find ?number (pull ?claim [:claim/version :claim/dueAt :claim/outstanding])
       :in $ ?key
       :where [?claim :claim/status :status/open]
              [?claim :claim/number ?number]
              [?claim :claim/adjuster ?adjuster]
              [?adjuster :adjuster/key ?key]
       :limit 20]
      """),
  TOTALS(
      Measure.TOTALS,
      """
      [:find ?kind ?version (sum ?amount)
       :with ?part
       :in $ ?number
       :where [?claim :claim/number ?number]
              [?claim :claim/version ?version]
              (or-join [?claim ?kind ?part ?amount]
                (and [(ground "incurred") ?kind] [(identity ?claim) ?part] [?claim :claim/incurred ?amount])
                (and [(ground "payment") ?kind] [?claim :claim/payments ?part] [?part :payment/amount ?amount])
                (and [(ground "reserve") ?kind] [?claim :claim/reserves ?part] [?part :reserve/amount ?amount]))]
      """),
  PARTY(
      Measure.PARTY,
      """
      [:find ?number (pull ?claim [:claim/version :claim/status :claim/lossAt])
       :in $ ?key
       :where [?party :party/key ?key]
              [?claim :claim/parties ?party]
              [?claim :claim/number ?number]]
      """);

  final Measure measure;
  final String edn;

  Question(Measure measure, String edn) {
    this.measure = measure;
    this.edn = edn;
  }

  /** Returns the number of the adjuster or the party that a list is asked for. */
  int person(People people, Claim claim) {
    return this == WORKLIST ? people.adjusterNumber(claim) : people.partyNumber(claim, 0);
  }

  String argument(People people, Claim claim) {
    return switch (this) {
      case WORKLIST -> people.adjuster(person(people, claim)).key();
      case TOTALS -> claim.number();
      case PARTY -> people.party(person(people, claim)).key();
    };
  }
}
