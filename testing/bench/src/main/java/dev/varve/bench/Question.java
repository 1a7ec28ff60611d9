package dev.varve.bench;

import dev.varve.oracle.load.Claim;
import dev.varve.oracle.load.People;
import dev.varve.oracle.load.Reports;

/** The standard load's Datalog reads. Each is about a claim, or about someone that it names. */
enum Question {
  WORKLIST(Measure.WORKLIST, Reports.WORKLIST_QUERY),
  TOTALS(Measure.TOTALS, Reports.TOTALS_QUERY),
  PARTY(Measure.PARTY, Reports.PARTY_QUERY);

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
