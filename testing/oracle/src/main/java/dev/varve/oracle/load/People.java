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
    int generations = schedule.openedAtMost(0, ticks);
    for (int generation = 0; generation < generations; generation++) {
      for (int seat = 0; seat < MOST_PARTIES; seat++) {
        int rank = Math.floorMod(place - shift(generation, seat), parties());
        if (rank < scale.openClaims()
            && generation < schedule.openedAtMost(rank, ticks)
            && seat < seats(new Claim(rank, generation))
            && generation < schedule.opened(rank, ticks)) {
          claims.add(new Claim(rank, generation));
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
