package dev.varve.faults;

import dev.varve.api.Basis;
import dev.varve.faults.check.Answer;
import dev.varve.faults.check.Call;
import dev.varve.faults.check.Checker;
import dev.varve.faults.check.Entry;
import dev.varve.oracle.Dice;
import dev.varve.oracle.load.Claim;
import dev.varve.oracle.load.ClaimsSchema;
import dev.varve.oracle.load.People;
import dev.varve.oracle.load.Reports;
import dev.varve.oracle.load.StandardLoad;
import dev.varve.oracle.load.Write;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * The Datalog reads that list claims: an adjuster's worklist, and a party's claims. The subject is
 * that person's index. The number is a digest of which claims are listed, in which order and at
 * which versions, and the log says what it should be.
 */
final class Listings implements Checker.Model {
  static final String WORKLIST = "worklist";
  static final String PARTY = "party";
  static final List<String> VIEWS = List.of(WORKLIST, PARTY);

  private static final Set<String> OF_WORKLIST =
      Set.of(ClaimsSchema.VERSION, "claim/dueAt", "claim/outstanding");
  private static final Set<String> OF_PARTY =
      Set.of(ClaimsSchema.VERSION, ClaimsSchema.STATUS, "claim/lossAt");

  private final StandardLoad load;

  /** By basis, the two bounds of {@link Reports.Versions}. */
  private final int[] allTicks;

  private final int[] anyTicks;

  Listings(StandardLoad load, List<Entry> log) {
    this.load = load;
    allTicks = new int[log.size() + 1];
    anyTicks = new int[log.size() + 1];
    int[] ticks = log.parallelStream().mapToInt(this::tickOf).toArray();
    BitSet saved = new BitSet();
    for (int t = 1; t <= log.size(); t++) {
      if (ticks[t - 1] >= 0) {
        saved.set(ticks[t - 1]);
      }
      allTicks[t] = saved.nextClearBit(allTicks[t - 1]);
      anyTicks[t] = saved.length();
    }
  }

  /** Returns the subject whose list is likely to hold a claim. */
  static String subject(People people, String view, Claim claim) {
    return String.valueOf(
        view.equals(WORKLIST) ? people.adjusterNumber(claim) : people.partyNumber(claim, 0));
  }

  /** Asks for a list. Retelling a claim's story is slow, so one row has its values checked. */
  static Answer.Found read(
      StandardLoad load, Target target, String subject, String view, Basis basis) {
    int person = Integer.parseInt(subject);
    Target.Reply reply =
        view.equals(WORKLIST)
            ? target.query(Reports.WORKLIST_QUERY, load.people().adjuster(person).key(), basis)
            : target.query(Reports.PARTY_QUERY, load.people().party(person).key(), basis);
    List<?> rows = (List<?>) Objects.requireNonNull(reply.result());
    long digest = 0;
    boolean whole = true;
    for (int i = 0; i < rows.size(); i++) {
      List<?> row = (List<?>) rows.get(i);
      Claim claim = Claim.parse((String) row.getFirst());
      int version = (int) Subjects.number(row.getLast(), ClaimsSchema.VERSION);
      digest = extend(digest, claim, version);
      if (i == reply.t() % rows.size()) {
        Map<String, Object> expected = load.stories().view(claim, version);
        expected.keySet().retainAll(view.equals(WORKLIST) ? OF_WORKLIST : OF_PARTY);
        whole = Digests.meaning(row.getLast()) == Digests.meaning(expected);
      }
    }
    return new Answer.Found(reply.t(), digest, Digests.exact(rows), whole);
  }

  @Override
  public long expected(Call.Read read, ToLongFunction<String> numbers) {
    if (!VIEWS.contains(read.view())) {
      return SINGLE.expected(read, numbers);
    }
    int t = (int) Math.min(read.shownT(), allTicks.length - 1);
    Reports.Versions versions =
        new Reports.Versions(
            allTicks[t], anyTicks[t], claim -> (int) numbers.applyAsLong(claim.number()));
    int person = Integer.parseInt(read.subject());
    long digest = 0;
    for (String number :
        read.view().equals(WORKLIST)
            ? load.reports().worklist(person, versions)
            : load.reports().claimsOf(person, versions)) {
      digest = extend(digest, Claim.parse(number), numbers.applyAsLong(number));
    }
    return digest;
  }

  /** Returns -1 for a transaction that writes no claim. */
  private int tickOf(Entry entry) {
    if (entry.subject() == null || Subjects.isRegister(entry.subject())) {
      return -1;
    }
    Write write = new Write(Claim.parse(entry.subject()), (int) entry.to());
    return Math.toIntExact(load.schedule().tickOf(write));
  }

  private static long extend(long digest, Claim claim, long version) {
    return new Dice(digest, claim.rank(), claim.generation(), version).bits();
  }
}
