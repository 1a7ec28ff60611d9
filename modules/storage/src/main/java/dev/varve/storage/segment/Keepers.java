package dev.varve.storage.segment;

import dev.varve.model.VarveException;
import dev.varve.model.codec.ByteReader;
import dev.varve.model.codec.Codec;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import dev.varve.storage.RefReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * One version of the list of nodes that keep segments, and the placement that follows from it.
 *
 * <p>Each shard ranks the keepers by a hash of its number and their names (rendezvous hashing). The
 * first three that are not draining own it. A change of one keeper moves only the shards that it
 * gains or loses, and a former owner is close behind in the ranking, where readers look next. The
 * hash is part of the stored format.
 */
public final class Keepers {
  /** The ref that holds the list. While it is absent, the cluster's founding keepers are meant. */
  public static final String REF = "segment-keepers";

  private static final int COPIES = 3;
  private static final int FORMAT = 1;
  private static final Codec<Stored> STORED = Codec.of(Stored.class);

  /**
   * A node that keeps segments.
   *
   * @param draining whether it is handing its segments over, and takes no new ones
   */
  public record Keeper(String name, Address address, boolean draining) {
    public Keeper {
      address = address.of(name);
    }
  }

  private record Stored(int format, List<Keeper> keepers) {}

  private record Seeded(Keeper keeper, long seed) {
    long score(long shard) {
      return mix(seed ^ mix(shard));
    }
  }

  private final long version;
  private final List<Keeper> all;
  private final List<Seeded> seeded;
  private final int copies;

  Keepers(long version, List<Keeper> all) {
    this.version = version;
    this.all = List.copyOf(all);
    this.seeded = all.stream().map(keeper -> new Seeded(keeper, seed(keeper.name()))).toList();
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
    long format = new ByteReader(ref.bytes()).readSigned();
    if (format != FORMAT) {
      throw VarveException.corrupt(
          "the keeper list has format " + format + ", and this release reads " + FORMAT);
    }
    Map<String, Address> filed = new HashMap<>();
    cluster.nodes(Role.STORAGE).forEach(node -> filed.put(node.name(), node.address()));
    return new Keepers(
        ref.version(),
        STORED.decode(ref.bytes()).keepers().stream()
            .map(k -> new Keeper(k.name(), filed.getOrDefault(k.name(), k.address()), k.draining()))
            .toList());
  }

  /** Returns the version that would follow this one, with other members. */
  public Keepers next(List<Keeper> members) {
    return new Keepers(version + 1, members);
  }

  public RefReader.Ref toRef() {
    return new RefReader.Ref(version, STORED.encode(new Stored(FORMAT, all)));
  }

  public long version() {
    return version;
  }

  public List<Keeper> all() {
    return all;
  }

  public Optional<Keeper> named(String name) {
    return all.stream().filter(keeper -> keeper.name().equals(name)).findFirst();
  }

  /** Returns how many copies each segment should have. */
  public int copies() {
    return copies;
  }

  /** Returns the keepers that should hold a shard, the one preferred for reads first. */
  public List<Keeper> owners(long shard) {
    List<Keeper> owners = new ArrayList<>(copies + 1);
    long[] scores = new long[copies + 1];
    for (Seeded candidate : seeded) {
      long score = candidate.score(shard);
      int place = owners.size();
      if (candidate.keeper.draining() || (place == copies && score <= scores[place - 1])) {
        continue;
      }
      for (; place > 0 && score > scores[place - 1]; place--) {
        scores[place] = scores[place - 1];
      }
      scores[place] = score;
      owners.add(place, candidate.keeper);
      if (owners.size() > copies) {
        owners.removeLast();
      }
    }
    return owners;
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
    return ranking(shard).stream().filter(keeper -> !keeper.draining());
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
