package dev.varve.storage.segment;

import dev.varve.model.ByteReader;
import dev.varve.model.VarveException;
import dev.varve.model.codec.Codec;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import dev.varve.storage.RefReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One version of the list of nodes that keep segments, and the placement that follows from it.
 *
 * <p>Each shard ranks the keepers by a hash of its number and their names (rendezvous hashing). The
 * first three that are not draining own it, but a keeper is passed over if its zone has an owner
 * and another zone has none. A change of one keeper moves only the shards that it gains or loses,
 * and a former owner is close behind in the ranking, where readers look next. The hash is part of
 * the stored format.
 *
 * <p>Keepers drop copies on each other's word, so all who hold one version must find the same
 * owners. Zones therefore come from the stored list alone, and never from a cluster file, whose
 * copies may differ.
 */
public final class Keepers {
  /** The ref that holds the list. While it is absent, the cluster's founding keepers are meant. */
  public static final String REF = "segment-keepers";

  /** The format of a list with zones. One without keeps the first format. */
  public static final int ZONED_FORMAT = 2;

  private static final int COPIES = 3;
  private static final int SAFE_COPIES = 2;
  private static final int FORMAT = 1;
  private static final Codec<Stored> STORED = Codec.of(Stored.class);
  private static final Codec<Zoned> ZONED = Codec.of(Zoned.class);

  /**
   * A node that keeps segments.
   *
   * @param draining whether it is handing its segments over, and takes no new ones
   */
  public record Keeper(String name, Address address, boolean draining, String zone) {
    public Keeper {
      address = address.of(name);
    }

    public Keeper(String name, Address address, boolean draining) {
      this(name, address, draining, Cluster.ONE_ZONE);
    }

    public Keeper in(String newZone) {
      return new Keeper(name, address, draining, newZone);
    }

    public Keeper drained() {
      return new Keeper(name, address, true, zone);
    }

    public boolean hasZone() {
      return !zone.equals(Cluster.ONE_ZONE);
    }
  }

  private record Entry(String name, Address address, boolean draining) {}

  private record Stored(int format, List<Entry> keepers) {}

  private record Zoned(int format, List<Keeper> keepers) {}

  private record Seeded(Keeper keeper, long seed, int zone) {
    long score(long shard) {
      return mix(seed ^ mix(shard));
    }
  }

  private final long version;
  private final List<Keeper> all;
  private final List<Seeded> seeded;
  private final int copies;
  private final int zoneCount;
  private final boolean hasZones;

  Keepers(long version, List<Keeper> all) {
    this.version = version;
    this.all = List.copyOf(all);
    List<String> zoneNames =
        all.stream().filter(keeper -> !keeper.draining()).map(Keeper::zone).distinct().toList();
    this.zoneCount = zoneNames.size();
    this.hasZones = all.stream().anyMatch(Keeper::hasZone);
    this.seeded =
        all.stream()
            .map(
                keeper -> new Seeded(keeper, seed(keeper.name()), zoneNames.indexOf(keeper.zone())))
            .toList();
    this.copies = (int) all.stream().filter(keeper -> !keeper.draining()).limit(COPIES).count();
    if (copies == 0) {
      throw VarveException.invalid("at least one storage node must keep segments");
    }
  }

  /**
   * Reads the value of {@link #REF}. The cluster file has the last word on its nodes' addresses.
   */
  public static Keepers of(Cluster cluster, RefReader.Ref ref) {
    if (ref.version() == 0) {
      return new Keepers(
          0,
          cluster.nodes(Role.STORAGE).stream()
              .filter(Cluster.Node::segments)
              .map(node -> new Keeper(node.name(), node.address(), false))
              .toList());
    }
    Map<String, Address> filed = new HashMap<>();
    cluster.nodes(Role.STORAGE).forEach(node -> filed.put(node.name(), node.address()));
    return new Keepers(
        ref.version(),
        decode(ref.bytes()).stream()
            .map(k ->
                new Keeper(
                    k.name(), filed.getOrDefault(k.name(), k.address()), k.draining(), k.zone()))
            .toList());
  }

  private static List<Keeper> decode(byte[] bytes) {
    long format = new ByteReader(bytes).readSigned();
    if (format == ZONED_FORMAT) {
      return ZONED.decode(bytes).keepers();
    }
    if (format != FORMAT) {
      throw VarveException.corrupt(
          "the keeper list has format "
              + format
              + ", and this release reads up to "
              + ZONED_FORMAT);
    }
    return STORED.decode(bytes).keepers().stream()
        .map(k -> new Keeper(k.name(), k.address(), k.draining()))
        .toList();
  }

  /** Returns the version that would follow this one, with other members. */
  public Keepers next(List<Keeper> members) {
    return new Keepers(version + 1, members);
  }

  public RefReader.Ref toRef() {
    if (hasZones) {
      return new RefReader.Ref(version, ZONED.encode(new Zoned(ZONED_FORMAT, all)));
    }
    List<Entry> entries =
        all.stream().map(k -> new Entry(k.name(), k.address(), k.draining())).toList();
    return new RefReader.Ref(version, STORED.encode(new Stored(FORMAT, entries)));
  }

  public long version() {
    return version;
  }

  public List<Keeper> all() {
    return all;
  }

  /** Versions alone do not tell, since a recovery or a former log group may give one twice. */
  public boolean isSameAs(Keepers other) {
    return version == other.version && all.equals(other.all);
  }

  public Optional<Keeper> named(String name) {
    return all.stream().filter(keeper -> keeper.name().equals(name)).findFirst();
  }

  /** Returns how many copies each segment should have. */
  public int copies() {
    return copies;
  }

  public boolean hasZones() {
    return hasZones;
  }

  /** Tells whether the loss of a zone would leave too few to store a new segment in. */
  public boolean needsEveryZone() {
    return hasZones && zoneCount <= SAFE_COPIES;
  }

  /** Returns the zone of each keeper that has one. */
  public Map<String, String> zones() {
    return all.stream()
        .filter(Keeper::hasZone)
        .collect(Collectors.toMap(Keeper::name, Keeper::zone));
  }

  /** Returns what fails as one: a keeper's zone or, in a cluster without zones, the keeper. */
  public String failureDomain(Keeper keeper) {
    return hasZones ? keeper.zone() : keeper.name();
  }

  /** Returns in how many failure domains a segment must be synced before anything relies on it. */
  public int safeDomains() {
    return hasZones ? SAFE_COPIES : Math.min(SAFE_COPIES, copies);
  }

  public int domainsOf(Collection<Keeper> holders) {
    return (int) holders.stream().map(this::failureDomain).distinct().count();
  }

  /** Tells whether copies on these keepers are in enough failure domains. */
  public boolean areSafe(Collection<Keeper> holders) {
    return domainsOf(holders) >= safeDomains();
  }

  /** Tells whether these keepers include an owner of every shard, and span so many domains. */
  public boolean canDoWith(Predicate<String> names, int domains) {
    List<Keeper> owners = all.stream().filter(keeper -> !keeper.draining()).toList();
    return domainsOf(owners.stream().filter(k -> names.test(k.name())).toList()) >= domains
        && domainsOf(owners.stream().filter(k -> !names.test(k.name())).toList()) < copies;
  }

  /**
   * Returns how many copies the keepers that are up should have among them. A zone that is down is
   * made up for only by a zone that has no copy, since the others have no room for its share.
   */
  public int copiesAmong(Predicate<Keeper> up) {
    long zonesUp =
        all.stream().filter(k -> !k.draining() && up.test(k)).map(Keeper::zone).distinct().count();
    return hasZones && zonesUp < zoneCount ? (int) Math.min(copies, zonesUp) : copies;
  }

  /** Returns the keepers that should hold a shard, the one preferred for reads first. */
  public List<Keeper> owners(long shard) {
    return choose(shard, copies, unused -> true);
  }

  /** Returns a shard's owners that are up, and the stand-ins for the others. */
  public List<Keeper> ownersAmong(long shard, Predicate<Keeper> up) {
    return choose(shard, copiesAmong(up), up);
  }

  private List<Keeper> choose(long shard, int count, Predicate<Keeper> up) {
    long[] scores = new long[seeded.size()];
    int[] bestOfZone = new int[zoneCount];
    Arrays.fill(bestOfZone, -1);
    Best rest = new Best(scores, count);
    for (int i = 0; i < scores.length; i++) {
      Seeded candidate = seeded.get(i);
      if (!candidate.keeper.draining() && up.test(candidate.keeper)) {
        scores[i] = candidate.score(shard);
        int rival = bestOfZone[candidate.zone];
        boolean leads = rival < 0 || scores[i] > scores[rival];
        bestOfZone[candidate.zone] = leads ? i : rival;
        rest.offer(leads ? rival : i);
      }
    }
    Best leaders = new Best(scores, count);
    for (int leader : bestOfZone) {
      leaders.offer(leader);
    }
    List<Keeper> chosen = new ArrayList<>(count);
    for (int i = 0; i < Math.min(count, leaders.size + rest.size); i++) {
      chosen.add(all.get(i < leaders.size ? leaders.indexes[i] : rest.indexes[i - leaders.size]));
    }
    return chosen;
  }

  /**
   * The indexes of the few highest scores, in order. Every read needs them, so nothing is sorted.
   */
  private static final class Best {
    private final long[] scores;
    private final int limit;
    private final int[] indexes;
    private int size;

    Best(long[] scores, int limit) {
      this.scores = scores;
      this.limit = limit;
      this.indexes = new int[limit + 1];
    }

    /** Takes an index, or -1 for none. */
    void offer(int index) {
      if (index < 0) {
        return;
      }
      int place = size;
      for (; place > 0 && scores[index] > scores[indexes[place - 1]]; place--) {
        indexes[place] = indexes[place - 1];
      }
      indexes[place] = index;
      size = Math.min(limit, size + 1);
    }
  }

  /** Returns every keeper, draining ones too, in a shard's order. */
  public List<Keeper> ranking(long shard) {
    ToLongFunction<Seeded> score = candidate -> candidate.score(shard);
    return seeded.stream()
        .sorted(Comparator.comparingLong(score).reversed())
        .map(Seeded::keeper)
        .toList();
  }

  /** Returns the keepers that take new segments, in a shard's order: owners, then stand-ins. */
  public Stream<Keeper> takers(long shard) {
    return Stream.concat(owners(shard).stream(), ranking(shard).stream())
        .filter(keeper -> !keeper.draining())
        .distinct();
  }

  private static long seed(String name) {
    long seed = 0;
    for (byte next : name.getBytes(StandardCharsets.UTF_8)) {
      seed = mix(seed + next);
    }
    return seed;
  }

  /** One step of SplitMix64. */
  private static long mix(long value) {
    long z = value + 0x9E3779B97F4A7C15L;
    z = (z ^ (z >>> 30)) * 0xBF58476D1CE4E5B9L;
    z = (z ^ (z >>> 27)) * 0x94D049BB133111EBL;
    return z ^ (z >>> 31);
  }
}
