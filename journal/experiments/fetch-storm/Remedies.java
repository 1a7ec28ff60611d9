package dev.varve.bench.replay;

import dev.varve.bench.replay.Traffic.Cause;
import dev.varve.bench.replay.Traffic.Count;
import dev.varve.model.BuiltIns;
import dev.varve.model.Ids;
import dev.varve.oracle.load.People;
import dev.varve.storage.BlockRequest;
import dev.varve.storage.SegmentReader;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/**
 * Says what a peer's requests are for, and tries ways to make fewer. Each variant is a list of
 * changes to the defaults, such as {@code around=16384,lag=4}.
 *
 * <pre>
 * Remedies RECORDING VARIANT...
 *   lag=N                 hold N more flushes in novelty
 *   families=N,blocks=N   the caches, in MiB
 *   around=N              a miss on a party or a claim number brings N bytes of the blocks after it
 *   until=N               but only in the peer's first N seconds
 *   datalog=1             make the Datalog reads too
 * </pre>
 */
public final class Remedies {
  static final int PEERS = 2;
  static final int[][] WINDOWS = {{0, 15}, {45, 60}, {60, 120}, {300, 360}};

  enum Subject { NUMBER, DATE, FAMILY, PARTY, STAMP, BY_REF, OTHER }

  public static void main(String[] args) throws Exception {
    Recording recording = Recording.load(Path.of(args[0]));
    Stream.of(args).skip(1).parallel().forEach(arg -> System.out.println(run(recording, arg)));
    System.exit(0);
  }

  static String run(Recording recording, String variant) {
    Map<String, Integer> given = new HashMap<>(Map.of("lag", 0, "families", 128, "blocks", 64, "around", 0, "until", 999, "datalog", 0));
    Stream.of(variant.split(",")).map(one -> one.split("=")).forEach(one -> given.put(one[0], Integer.parseInt(one[1])));
    Shape shape = recording.shape();
    int start = shape.joiningFlush() * Shape.FLUSH_SECONDS;
    People people = shape.load().people();
    long lastPerson = people.adjusters() + people.parties();
    Map<Subject, LongAdder> requests = new EnumMap<>(Subject.class);
    Stream.of(Subject.values()).forEach(subject -> requests.put(subject, new LongAdder()));
    Roots roots = (host, config, metered) -> Roots.of(recording).reader(host, config, storage -> {
      SegmentReader counted = metered.apply(storage);
      return (batch, priority) -> counted.read(batch.stream().map(request -> {
        Subject subject = subject(request.fromKey(), lastPerson);
        requests.get(subject).increment();
        boolean around = given.get("around") > 0 && host.nowNs() / 1e9 < start + given.get("until")
            && (subject == Subject.PARTY || subject == Subject.NUMBER);
        byte[] endOfSection = {(byte) (request.fromKey()[0] + 1)};
        return around
            ? new BlockRequest(request.segment(), request.fromKey(), endOfSection, request.firstBlock(), given.get("around"))
            : request;
      }).toList(), priority);
    });
    Setup setup = Setup.defaults(shape, given.get("datalog") > 0)
        .withCaches(shape.share((long) given.get("families") << 20), shape.share((long) given.get("blocks") << 20))
        .adopting(flush -> flush - given.get("lag"));
    Replay replay = new Replay(shape, recording::frame, roots, setup, PEERS);
    StringBuilder out = new StringBuilder(variant);
    for (int[] window : WINDOWS) {
      replay.play(start + window[0]);
      requests.values().forEach(LongAdder::reset);
      Traffic all = replay.until(start + window[1]).between(start + window[0], start + window[1]);
      Traffic claims = all.of(Cause.CLAIM);
      double seconds = PEERS * (window[1] - window[0]);
      out.append("%n  %3d to %3d s: %4.0f messages/s, %4.0f requests/s, %5.0f KB/s, %.0f%% of a core; claims: %.0f%% no fetch, %.0f%% two or more;"
          .formatted(window[0], window[1], all.total(Count.MESSAGES) / seconds, all.total(Count.REQUESTS) / seconds,
              all.total(Count.BYTES) / seconds / 1e3, all.total(Count.CPU_NS) / seconds / 1e7,
              100 * claims.perRead(Count.HITS), 100 * claims.perRead(Count.SLOW_READS)));
      requests.forEach((subject, count) -> out.append(" %s %.0f".formatted(subject.name().toLowerCase(), count.sum() / seconds)));
      if (given.get("datalog") > 0) {
        for (Cause cause : Cause.values()) {
          Traffic part = all.of(cause);
          out.append("%n      %-8s %4.0f messages/s, %4.0f requests/s, %5.0f KB/s, %.0f%% of a core, %.1f rounds a read".formatted(cause,
              part.total(Count.MESSAGES) / seconds, part.total(Count.REQUESTS) / seconds, part.total(Count.BYTES) / seconds / 1e3,
              part.total(Count.CPU_NS) / seconds / 1e7, part.perRead(Count.ROUNDS)));
        }
      }
    }
    return out.toString();
  }

  /** A key is its section, then a count of bytes and a number: an entity in EAVT, an attribute in AVET. */
  static Subject subject(byte[] key, long lastPerson) {
    long number = 0;
    for (int i = 2; key.length > 2 && i < Math.min(key.length, 2 + key[1]); i++) {
      number = number << 8 | (key[i] & 0xFF);
    }
    return switch (key[0]) {
      case 0 -> Ids.isTransaction(number) ? Subject.STAMP : Ids.family(number) <= lastPerson ? Subject.PARTY : Subject.FAMILY;
      case 4, 5 -> number == BuiltIns.TX_INSTANT ? Subject.DATE : Subject.NUMBER;
      case 6, 7 -> Subject.BY_REF;
      default -> Subject.OTHER;
    };
  }
}
