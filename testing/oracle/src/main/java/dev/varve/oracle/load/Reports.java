package dev.varve.oracle.load;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToIntFunction;

/**
 * The right answers to the standard load's Datalog reads. Those that span claims take the version
 * of each claim at the basis: from the {@link Schedule} for the imported past, and from the record
 * of acknowledged writes after that.
 */
public final class Reports {
  public static final int PAGE = 20;

  /** Takes an adjuster's key. */
  public static final String WORKLIST_QUERY =
      """
      [:find ?number (pull ?claim [:claim/version :claim/dueAt :claim/outstanding])
       :in $ ?key
       :where [?claim :claim/status :status/open]
              [?claim :claim/number ?number]
              [?claim :claim/adjuster ?adjuster]
              [?adjuster :adjuster/key ?key]
       :limit 20]
      """;

  /** Takes a claim's number. */
  public static final String TOTALS_QUERY =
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
      """;

  /** Takes a party's key. */
  public static final String PARTY_QUERY =
      """
      [:find ?number (pull ?claim [:claim/version :claim/status :claim/lossAt])
       :in $ ?key
       :where [?party :party/key ?key]
              [?claim :claim/parties ?party]
              [?claim :claim/number ?number]]
      """;

  private final Schedule schedule;
  private final People people;
  private final Stories stories;

  Reports(Schedule schedule, People people, Stories stories) {
    this.schedule = schedule;
    this.people = people;
    this.stories = stories;
  }

  /**
   * A basis, as the versions of all claims.
   *
   * @param allTicks a number of ticks that are all included
   * @param anyTicks a number of ticks beyond which none is included
   */
  public record Versions(long allTicks, long anyTicks, ToIntFunction<Claim> of) {}

  /** Returns the versions after exactly the first ticks. */
  public Versions after(long ticks) {
    return new Versions(ticks, ticks, claim -> schedule.version(claim, ticks));
  }

  /** Returns the first page of the numbers of an adjuster's open claims, in their order as text. */
  public List<String> worklist(int adjuster, Versions versions) {
    List<String> page = new ArrayList<>();
    int[] ranks = Claim.inOrder(people.ranksOf(adjuster)).toArray();
    for (int i = 0; i < ranks.length && page.size() < PAGE; i++) {
      int before = schedule.opened(ranks[i], versions.allTicks());
      int after =
          versions.anyTicks() == versions.allTicks()
              ? before
              : schedule.opened(ranks[i], versions.anyTicks());
      for (int generation = Math.max(0, before - 1); generation < after; generation++) {
        Claim claim = new Claim(ranks[i], generation);
        int version = versions.of().applyAsInt(claim);
        if (version > 0 && version < schedule.closingVersion(claim)) {
          page.add(claim.number());
        }
      }
    }
    return page.stream().sorted().limit(PAGE).toList();
  }

  /** Returns the numbers of all claims that name a party, in their order as text. */
  public List<String> claimsOf(int party, Versions versions) {
    return people.claimsOf(party, schedule, versions.anyTicks()).stream()
        .filter(claim -> versions.of().applyAsInt(claim) > 0)
        .map(Claim::number)
        .sorted()
        .toList();
  }

  /** Returns, by name, what a claim has incurred and the sums of any payments and reserves. */
  public SortedMap<String, BigDecimal> totals(Claim claim, int version) {
    Map<String, Object> view = stories.view(claim, version);
    SortedMap<String, BigDecimal> totals = new TreeMap<>();
    if (view.get("claim/incurred") instanceof BigDecimal incurred) {
      totals.put("incurred", incurred);
    }
    for (String kind : List.of("payment", "reserve")) {
      for (Object part : (List<?>) view.getOrDefault("claim/" + kind + "s", List.of())) {
        totals.merge(
            kind,
            (BigDecimal) Objects.requireNonNull(((Map<?, ?>) part).get(kind + "/amount")),
            BigDecimal::add);
      }
    }
    return totals;
  }
}
