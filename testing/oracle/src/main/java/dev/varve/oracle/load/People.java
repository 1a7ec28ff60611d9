package dev.varve.oracle.load;

import dev.varve.oracle.Dice;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The parties and adjusters, and their claims. Both relations can be followed either way. */
public final class People {
  private static final int OPEN_CLAIMS_PER_ADJUSTER = 125;
  private static final int PARTIES_PER_OPEN_CLAIM = 4;
  private static final int MOST_PARTIES = 3;

  /** Ranks that have had too many claims to search one generation at a time. */
  private static final int HOT_RANKS = 2048;

  private final Scale scale;
  private final long scatter;
  private final long gather;

  People(Scale scale) {
    this.scale = scale;
    BigInteger parties = BigInteger.valueOf(parties());
    BigInteger stride = BigInteger.valueOf((long) (parties() * 0.618));
    while (!stride.gcd(parties).equals(BigInteger.ONE)) {
      stride = stride.add(BigInteger.ONE);
    }
    scatter = stride.longValue();
    gather = stride.modInverse(parties).longValue();
  }

  public int adjusters() {
    return Math.ceilDiv(scale.openClaims(), OPEN_CLAIMS_PER_ADJUSTER);
  }

  public int parties() {
    return scale.openClaims() * PARTIES_PER_OPEN_CLAIM;
  }

  public Person adjuster(int index) {
    return new Person("adjuster", "A" + index, Words.name(new Dice(scale.seed(), -1, index)));
  }

  public Person party(int index) {
    return new Person("party", "P" + index, Words.name(new Dice(scale.seed(), -2, index)));
  }

  public int adjusterNumber(Claim claim) {
    return claim.rank() % adjusters();
  }

  /** Every claim has a party in seats 0 and 1. */
  public int partyNumber(Claim claim, int seat) {
    long place = (claim.rank() + shift(claim.generation(), seat)) % parties();
    return (int) (place * scatter % parties());
  }

  Person adjusterOf(Claim claim) {
    return adjuster(adjusterNumber(claim));
  }

  IntStream ranksOf(int adjuster) {
    return IntStream.iterate(adjuster, rank -> rank < scale.openClaims(), r -> r + adjusters());
  }

  List<Person> partiesOf(Claim claim) {
    List<Person> parties = new ArrayList<>(MOST_PARTIES);
    for (int seat = 0; seat < seats(claim); seat++) {
      parties.add(party(partyNumber(claim, seat)));
    }
    return parties;
  }

  /** Lists the claims opened in the first ticks that name a party. */
  List<Claim> claimsOf(int party, Schedule schedule, long ticks) {
    long place = party * gather % parties();
    List<Claim> claims = new ArrayList<>();
    int parties = parties();
    int hot = Math.min(HOT_RANKS, scale.openClaims());
    int hotGenerations = schedule.openedAtMost(0, ticks);
    for (int seat = 0; seat < MOST_PARTIES; seat++) {
      List<Claim> seated = new ArrayList<>();
      int start = Math.floorMod(place - shift(0, seat), parties);
      // A hot rank's generations follow from the place, and a generation's colder rank does.
      long first = start * gather % parties;
      for (int rank = 0; rank < hot; rank++) {
        for (long generation = first; generation < hotGenerations; generation += parties) {
          seated.add(new Claim(rank, (int) generation));
        }
        first += first < gather ? parties - gather : -gather;
      }
      long rank = start;
      int limit = scale.openClaims();
      for (int generation = 0; limit > hot; generation++) {
        if (rank >= hot && rank < limit) {
          seated.add(new Claim((int) rank, generation));
        }
        rank += rank < scatter ? parties - scatter : -scatter;
        if (generation >= schedule.openedAtMost(limit / 2, ticks)) {
          limit /= 2;
        }
      }
      for (Claim claim : seated) {
        if (seat < seats(claim) && schedule.hasOpened(claim, ticks)) {
          claims.add(claim);
        }
      }
    }
    return claims;
  }

  private long shift(int generation, int seat) {
    return generation * scatter + (long) seat * scale.openClaims();
  }

  private static int seats(Claim claim) {
    return MOST_PARTIES - (claim.rank() + claim.generation()) % 2;
  }
}
