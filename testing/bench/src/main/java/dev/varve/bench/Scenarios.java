package dev.varve.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Names for sets of {@code run}'s flags. Later flags and names override earlier ones. */
final class Scenarios {
  static final String NAMES =
      "store, steady, full, rate, overload, cold-peers, cold-relays, cold-writer, relay-faults, losses, zone-loss, zone-silence, delay, floor";

  private static final String APART =
      "--apart --peers 77 --writers 2 --relays 3 --facts 200000000 --open-claims 500000"
          + " --uniform-closed --retell 16 --reads 6000 --warmup 150 --ramp 90 --seconds 40 ";

  private static final String ZONES = APART + "--zones --keepers 6 --seconds 100 ";

  private static final Map<String, String> FLAGS =
      Map.ofEntries(
          Map.entry("store", APART + "--seconds 0"),
          Map.entry("steady", APART),
          Map.entry("full", APART + "--reads 12000"),
          Map.entry("rate", APART + "--reads 4000 --seconds 10 --find-rate 20"),
          Map.entry("overload", APART + "--seconds 70 --overload 10:20:6 --workers 256"),
          Map.entry("cold-peers", APART + "--warmup 60 --seconds 90 --cold-peers"),
          Map.entry("cold-relays", APART + "--seconds 200 --fault relays:wipe:10:0"),
          Map.entry(
              "cold-writer",
              APART + "--reads 1500 --warmup 30 --seconds 70 --fault transactors:wipe:10:0"),
          Map.entry(
              "relay-faults",
              APART
                  + "--seconds 130 --fault relay-1:halve:10:20 --fault relay-2:pause:50:20"
                  + " --fault relay-3:kill:90:20"),
          Map.entry(
              "losses",
              APART
                  + "--seconds 70 --fault storage-1:pause:12:4 --fault relay-1:pause:22:4"
                  + " --fault writer:pause:32:4 --fault storage-1:kill:42:28"
                  + " --fault writer:kill:52:18 --fault relay-1:kill:62:8"),
          Map.entry("zone-loss", ZONES + "--fault writer-zone:wipe:20:40"),
          Map.entry("zone-silence", ZONES + "--fault writer-zone:vanish:20:40"),
          Map.entry("delay", APART + "--round-trip 2"),
          Map.entry("floor", APART + "--floor --reads 12000 --warmup 60 --ramp 20"),
          Map.entry("quick", "--facts 20000000 --open-claims 50000"),
          Map.entry(
              "tiny",
              "--peers 3 --writers 1 --relays 2 --facts 500000 --open-claims 1000 --writes 100 --reads 320"
                  + " --warmup 20 --ramp 10"));

  private Scenarios() {}

  /** Replaces the names that come straight after the command with their flags. */
  static String[] expand(String... arguments) {
    List<String> words = new ArrayList<>(List.of(arguments[0]));
    int next = 1;
    for (; next < arguments.length && FLAGS.containsKey(arguments[next]); next++) {
      words.addAll(List.of(FLAGS.getOrDefault(arguments[next], "").strip().split(" ", -1)));
    }
    words.addAll(List.of(arguments).subList(next, arguments.length));
    return words.toArray(String[]::new);
  }
}
