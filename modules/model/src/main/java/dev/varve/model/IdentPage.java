package dev.varve.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Some facts about idents, oldest first, in arrays. A fact takes 26 bytes and its name, a fifth of
 * what it would take as objects in two maps. Immutable.
 */
final class IdentPage {
  /** The most facts in a page, so that a place takes 16 bits. */
  static final int CAPACITY = 1 << 16;

  private static final int PLACE = CAPACITY - 1;
  private static final int FACT_BYTES = 26;

  /** An entity gains a name at t, or loses the one that it has if the name is null. */
  record Naming(long e, long t, @Nullable Keyword name) {
    /** A renamed entity loses its old name before it gains the new. */
    static final Comparator<Naming> ORDER =
        Comparator.comparingLong(Naming::t).thenComparing(naming -> naming.name() != null);
  }

  private final long[] entities;
  private final long[] times;
  private final byte[] names;

  /** Where each name starts, and where the last ends. A loss has an empty name. */
  private final int[] starts;

  /** Sorted. Each has 16 bits of a name's hash, and then its place. */
  private final int[] byName;

  /** Places by entity, and oldest first for each. */
  private final char[] byEntity;

  private final long lastEntity;

  IdentPage(Stream<Naming> facts) {
    List<Naming> sorted = facts.sorted(Naming.ORDER).toList();
    int size = sorted.size();
    entities = sorted.stream().mapToLong(Naming::e).toArray();
    times = sorted.stream().mapToLong(Naming::t).toArray();
    starts = new int[size + 1];
    byName = new int[size];
    byEntity = new char[size];
    ByteWriter text = new ByteWriter();
    for (int place = 0; place < size; place++) {
      Keyword name = sorted.get(place).name();
      if (name != null) {
        text.writeRaw(name.text().getBytes(UTF_8));
      }
      starts[place + 1] = text.size();
      byName[place] = (name == null ? 0 : hash(name)) | place;
    }
    names = text.toArray();
    Arrays.sort(byName);
    List<Integer> places =
        IntStream.range(0, size)
            .boxed()
            .sorted(Comparator.comparingLong(i -> entities[i]))
            .toList();
    for (int i = 0; i < size; i++) {
      byEntity[i] = (char) places.get(i).intValue();
    }
    lastEntity = Arrays.stream(entities).max().orElse(Ids.NONE);
  }

  int size() {
    return entities.length;
  }

  long heapBytes() {
    return (long) FACT_BYTES * size() + names.length;
  }

  /** Returns the facts of the transactions in ({@code afterT}, {@code upToT}]. */
  Stream<Naming> facts(long afterT, long upToT) {
    return IntStream.range(countUpTo(afterT), countUpTo(upToT)).mapToObj(this::fact);
  }

  int countUpTo(long t) {
    return Search.first(size(), place -> times[place] > t);
  }

  /** Returns the last transaction up to t that has a fact here, or -1. */
  long lastChange(long t) {
    int count = countUpTo(t);
    return count == 0 ? -1 : times[count - 1];
  }

  /** Returns the first fact here that gives a name, or null. */
  @Nullable Naming first(Keyword name) {
    int hash = hash(name);
    for (int i = Search.first(size(), at -> byName[at] >= hash);
        i < size() && (byName[i] & ~PLACE) == hash;
        i++) {
      Naming fact = fact(byName[i] & PLACE);
      if (name.equals(fact.name())) {
        return fact;
      }
    }
    return null;
  }

  /** Returns an entity's last fact here up to t, or null. */
  @Nullable Naming last(long e, long t) {
    if (e > lastEntity || e < entities[byEntity[0]]) {
      return null;
    }
    int end =
        Search.first(
            size(),
            i -> {
              int place = byEntity[i];
              return entities[place] > e || (entities[place] == e && times[place] > t);
            });
    return end > 0 && entities[byEntity[end - 1]] == e ? fact(byEntity[end - 1]) : null;
  }

  private Naming fact(int place) {
    int length = starts[place + 1] - starts[place];
    return new Naming(
        entities[place],
        times[place],
        length == 0 ? null : new Keyword(new String(names, starts[place], length, UTF_8)));
  }

  private static int hash(Keyword name) {
    return (name.text().hashCode() * 0x9E3779B9) & ~PLACE;
  }
}
