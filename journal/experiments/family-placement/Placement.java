import dev.varve.oracle.load.Scale;
import dev.varve.oracle.load.Schedule;
import dev.varve.oracle.load.StandardLoad;
import dev.varve.oracle.load.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Counts the keepers that a claim's EAVT lies on, under ExtentWriter's rule with several sizes
 * below which a shard shares a segment. It replays the standard load's schedule and builds no
 * facts: every write counts as 22 facts of 6 bytes, and claims get families in order of opening.
 *
 * <p>java -Xmx4g -cp testing/oracle/target/classes Placement.java 5000000000
 */
public class Placement {
  static final int KEEPERS = 26;
  static final int FAMILIES_PER_SHARD = 4096;
  static final int BYTES_PER_WRITE = 22 * 6;
  static final int SEGMENT_BYTES = 4 << 20;

  public static void main(String[] args) {
    Scale scale = Scale.ofFacts(1, Long.parseLong(args[0]));
    Schedule schedule = StandardLoad.of(scale).schedule();
    int ticks = (int) scale.pastTicks();
    int[] firstClaim = new int[scale.openClaims() + 1];
    for (int rank = 0; rank < scale.openClaims(); rank++) {
      firstClaim[rank + 1] = firstClaim[rank] + schedule.opened(rank, ticks);
    }
    int claims = firstClaim[scale.openClaims()];
    int[] written = new int[ticks];
    IntStream.range(0, ticks)
        .parallel()
        .forEach(tick -> {
          Write write = schedule.at(tick);
          written[tick] = firstClaim[write.claim().rank()] + write.claim().generation();
        });

    // Runs of the largest size, and then two of each smaller tier.
    List<Integer> ends = new ArrayList<>(List.of(ticks));
    for (long facts = 781_250; facts < 200_000_000; facts *= 4) {
      ends.addFirst(ends.getFirst() - (int) (facts / 22));
      ends.addFirst(ends.getFirst() - (int) (facts / 22));
    }
    int largest = 1;
    for (; ends.getFirst() > 200_000_000 / 22; largest++) {
      ends.addFirst(ends.getFirst() - 200_000_000 / 22);
    }
    int shards = claims / FAMILIES_PER_SHARD + 1;
    int[] familyOf = new int[claims];
    long[] runsOf = new long[claims + 1];
    long[][] bytes = new long[ends.size()][shards];
    for (int tick = 0, run = 0, families = 0; tick < ticks; tick++) {
      run += tick == ends.get(run) ? 1 : 0;
      if (familyOf[written[tick]] == 0) {
        familyOf[written[tick]] = ++families;
      }
      int family = familyOf[written[tick]];
      runsOf[family] |= 1L << run;
      bytes[run][family / FAMILIES_PER_SHARD] += BYTES_PER_WRITE;
    }
    long spans = 0;
    for (long runs : runsOf) {
      spans += Long.bitCount(runs);
    }
    System.out.printf(
        "%,d claims, %d runs, %.2f runs a claim%n", claims, ends.size(), spans / (double) claims);
    for (int kb : new int[] {256, 64, 16, 4, 0}) {
      report(kb, kb, largest, bytes, runsOf);
    }
    for (int kb : new int[] {64, 16, 4}) {
      report(kb, 256, largest, bytes, runsOf);
    }
    System.out.println("Counting runs of 12 million facts and more as the largest:");
    report(16, 256, largest + 4, bytes, runsOf);
  }

  static void report(int largeKb, int smallKb, int largest, long[][] bytes, long[] runsOf) {
    SplittableRandom random = new SplittableRandom(1);
    int shards = bytes[0].length;
    int[] home = random.ints(shards, 0, KEEPERS).toArray();
    int[][] keeper = new int[bytes.length][shards];
    long[] files = new long[bytes.length];
    for (int run = 0; run < bytes.length; run++) {
      long least = Math.max(1, (run < largest ? largeKb : smallKb) << 10);
      long gathered = 0;
      for (int shard = 0, first = 0; shard < shards; shard++) {
        gathered += bytes[run][shard];
        if (gathered >= least || shard == shards - 1) {
          int place = bytes[run][shard] * 2 >= gathered ? home[shard] : random.nextInt(KEEPERS);
          Arrays.fill(keeper[run], first, shard + 1, place);
          files[run] += Math.ceilDiv(gathered, SEGMENT_BYTES);
          gathered = 0;
          first = shard + 1;
        }
      }
    }
    long several = 0;
    long messages = 0;
    for (int family = 1; family < runsOf.length; family++) {
      int keepers = 0;
      for (long runs = runsOf[family]; runs != 0; runs &= runs - 1) {
        keepers |= 1 << keeper[Long.numberOfTrailingZeros(runs)][family / FAMILIES_PER_SHARD];
      }
      several += Integer.bitCount(keepers) > 1 ? 1 : 0;
      messages += Integer.bitCount(keepers);
    }
    System.out.printf(
        "%3d KB in the largest runs, %3d KB in others: %4.1f%% on several keepers, %.2f messages,"
            + " %,d files of EAVT, %,d in the newest run%n",
        largeKb,
        smallKb,
        100.0 * several / runsOf.length,
        messages / (double) runsOf.length,
        Arrays.stream(files).sum(),
        files[files.length - 1]);
  }
}
