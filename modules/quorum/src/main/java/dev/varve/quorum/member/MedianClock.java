package dev.varve.quorum.member;

import dev.varve.runtime.Host;
import dev.varve.storage.tail.Group;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The members' wall clocks, each carried forward from its last report by this node's timer. */
public final class MedianClock {
  private static final long MAX_ROUND_TRIP_NS = Duration.ofSeconds(1).toNanos();
  private static final long SILENT_AFTER_NS = Duration.ofSeconds(2).toNanos();

  /**
   * A clock, as its lead over this node's timer.
   *
   * @param vouchedLead no more than a majority then agreed with. It counts once the member is
   *     silent, so that a clock that was wrong when last seen is not believed for good
   */
  private record Sample(long leadMicros, long vouchedLead, long atNs) {}

  private final Host host;
  private final Supplier<Group> group;
  private final Map<String, Sample> samples = new TreeMap<>();

  MedianClock(Host host, Supplier<Group> group) {
    this.host = host;
    this.group = group;
  }

  /** Takes over from the same process's last one, since a member that is down gives no more. */
  public void inherit(MedianClock last) {
    samples.putAll(last.samples);
  }

  void sample(String node, long wallMicros, long askedNs) {
    long nowNs = host.nowNs();
    boolean prompt = nowNs - askedNs < MAX_ROUND_TRIP_NS;
    // A slow reply shows only how far the clock has got at least.
    long lead = wallMicros - (prompt ? askedNs : nowNs) / 1000;
    Sample last = samples.get(node);
    if (prompt || last == null || lead > last.leadMicros) {
      samples.put(node, new Sample(lead, lead, nowNs));
      samples.put(node, new Sample(lead, Math.min(lead, vouchedLead().orElse(lead)), nowNs));
    }
  }

  /**
   * Returns the latest time that a majority of the whole group is known to have reached, or nothing
   * while too few members have been heard.
   */
  OptionalLong nowMicros() {
    OptionalLong lead = vouchedLead();
    return lead.isEmpty() ? lead : OptionalLong.of(lead.getAsLong() + host.nowNs() / 1000);
  }

  private OptionalLong vouchedLead() {
    long nowNs = host.nowNs();
    Map<String, Long> leads = new HashMap<>();
    samples.forEach((node, last) ->
        leads.put(node, nowNs - last.atNs > SILENT_AFTER_NS ? last.vouchedLead : last.leadMicros));
    leads.put(host.name(), host.wallMicros() - nowNs / 1000);
    return leads.values().stream()
        .mapToLong(Long::longValue)
        .filter(lead -> group.get().isQuorum(n -> leads.getOrDefault(n, Long.MIN_VALUE) >= lead))
        .max();
  }
}
