package dev.varve.relay;

import com.carrotsearch.hppc.BitMixer;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import java.util.List;
import java.util.stream.LongStream;

/**
 * An endless history that two processes can each work out. A few families at a time are written.
 */
final class Script {
  private static final int FAMILIES_AN_ERA = 24;
  private static final int TRANSACTIONS_AN_ERA = 400;

  private Script() {}

  static long instantMicros(long t) {
    return 10 * t;
  }

  /**
   * Returns the family that a transaction writes. An era starts with the births of its families.
   */
  static long family(long t) {
    long within = (t - 1) % TRANSACTIONS_AN_ERA;
    long drawn = Math.floorMod(BitMixer.mix64(t), FAMILIES_AN_ERA);
    // The square makes a few families large and leaves others small.
    long place = within < FAMILIES_AN_ERA ? within : drawn * drawn / FAMILIES_AN_ERA;
    return 1 + (t - 1) / TRANSACTIONS_AN_ERA * FAMILIES_AN_ERA + place;
  }

  static Datom datom(long t) {
    String text = (t + ";").repeat(1 + (int) (t % 13));
    return new Datom(Ids.of(family(t), (int) (t % 5)), BuiltIns.TX_REASON, text, t, true);
  }

  /** Returns a family's datoms up to t. */
  static List<Datom> history(long family, long t) {
    long first = (family - 1) / FAMILIES_AN_ERA * TRANSACTIONS_AN_ERA + 1;
    return LongStream.rangeClosed(first, Math.min(t, first + TRANSACTIONS_AN_ERA - 1))
        .filter(each -> family(each) == family)
        .mapToObj(Script::datom)
        .toList();
  }
}
