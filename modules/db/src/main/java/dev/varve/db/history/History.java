package dev.varve.db.history;

import dev.varve.index.run.format.PackedDatoms;
import dev.varve.model.Attribute;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The datoms of one {@link Key} from the beginning, as a few {@link Layer}s, oldest first.
 * Immutable.
 */
public final class History {
  public static final History EMPTY = new History(new Layer[0]);

  /** Stands for a history that is too long to hold. Histories only grow, so this stays true. */
  public static final History GIANT = new History(new Layer[0]);

  private static final int MOST_UNMERGED = 32;

  final Layer[] layers;

  private History(Layer[] layers) {
    this.layers = layers;
  }

  @SuppressWarnings("ReferenceEquality")
  public boolean isGiant() {
    return this == GIANT;
  }

  /** Takes layers of consecutive stretches of time, oldest first. */
  public static History of(List<Layer> layers) {
    return layers.isEmpty() ? EMPTY : new History(layers.toArray(new Layer[0]));
  }

  public List<Layer> layers() {
    return List.of(layers);
  }

  /** Returns the last transaction that has a datom here, or -1. */
  public long lastT() {
    return layers.length == 0 ? -1 : layers[layers.length - 1].lastT;
  }

  /** Adds the datoms of later transactions, given in any order. */
  public History plus(List<Datom> later) {
    return later.isEmpty() ? this : plus(Layer.of(PackedDatoms.byEntity(later), 0, later.size()));
  }

  /** Adds a history of later transactions. If either is a giant, so is the whole. */
  public History plus(History later) {
    if (isGiant() || later.isGiant()) {
      return GIANT;
    }
    History joined = this;
    for (int i = 0; i < later.layers.length && layers.length > 0; i++) {
      joined = joined.plus(later.layers[i]);
    }
    return layers.length == 0 ? later : joined;
  }

  /**
   * As {@link #plus(History)}, but leaves the layers as they are unless they are very many. Their
   * sender's next ones then start where one of these ends.
   */
  public History followedBy(History later) {
    int count = layers.length + later.layers.length;
    if (layers.length == 0 || later.layers.length == 0 || count > MOST_UNMERGED) {
      return plus(later);
    }
    Layer[] all = new Layer[count];
    System.arraycopy(layers, 0, all, 0, layers.length);
    System.arraycopy(later.layers, 0, all, layers.length, later.layers.length);
    return new History(all);
  }

  private History plus(Layer later) {
    Layer top = later;
    int kept = layers.length;
    while (kept > 0 && Layer.absorbs(top.heapBytes(), layers[kept - 1].heapBytes())) {
      top = layers[--kept].merge(top);
    }
    Layer[] next = Arrays.copyOf(layers, kept + 1);
    next[kept] = top;
    return new History(next);
  }

  /** Returns the layers that end at or before t. */
  public History layersUpTo(long t) {
    return between(0, countUpTo(t));
  }

  /** Returns the layers that end after t. The first may begin before it. */
  public History layersAfter(long t) {
    return isGiant() || t < 0 ? this : between(countUpTo(t), layers.length);
  }

  private int countUpTo(long t) {
    int count = layers.length;
    while (count > 0 && layers[count - 1].lastT > t) {
      count--;
    }
    return count;
  }

  private History between(int from, int to) {
    Layer[] some = new Layer[to - from];
    System.arraycopy(layers, from, some, 0, some.length);
    return new History(some);
  }

  /** Reads {@link PackedLayers} that lie one after another, or the mark of a giant. */
  public static History unpack(byte[] packed) {
    return read(new ByteReader(packed), false);
  }

  /** As {@link #unpack}, for all that a reader has left. It keeps the array, and copies nothing. */
  public static History readInPlace(ByteReader in) {
    return read(in, true);
  }

  private static History read(ByteReader in, boolean inPlace) {
    if (in.remaining() == 1) {
      return GIANT;
    }
    List<Layer> layers = new ArrayList<>();
    while (in.remaining() > 0) {
      layers.add(Layer.read(in, inPlace));
    }
    return of(layers);
  }

  /** Packs the history for one reply, and so without compressing it. */
  public byte[] pack() {
    ByteWriter out = new ByteWriter(heapBytes());
    write(out);
    return out.toArray();
  }

  /** Writes what {@link #pack} returns. */
  public void write(ByteWriter out) {
    for (Layer layer : layers) {
      PackedLayers.writePlain(layer, out);
    }
    if (isGiant()) {
      out.writeByte(0);
    }
  }

  /** Shows a visitor the targets of refs that are not components, until it returns false. */
  public void visitOutwardRefs(Schema schema, LongPredicate visitor) {
    List<Datom> refs = new ArrayList<>();
    for (Layer layer : layers) {
      for (int place = 0; place < layer.entities.length; place++) {
        for (Layer.Groups at = layer.groups(place, null); at.a != Layer.Groups.END; at.next()) {
          Attribute attribute = schema.attribute(at.a);
          if (attribute != null && attribute.isRef() && !attribute.component()) {
            refs.clear();
            at.changes(-1, Long.MAX_VALUE, refs);
            for (Datom ref : refs) {
              if (!visitor.test((Long) ref.v())) {
                return;
              }
            }
          }
        }
      }
    }
  }

  /** Drops what came after t. Only a layer that spans t is decoded. */
  public History upTo(long t) {
    int whole = countUpTo(t);
    if (whole == layers.length) {
      return this;
    }
    History before = between(0, whole);
    return layers[whole].firstT > t
        ? before
        : before.plus(between(whole, whole + 1).changes(Scan.all(Index.EAVT), -1, t));
  }

  /** Speeds up a walk through every entity that follows at once. */
  public void prefetch() {
    for (Layer layer : layers) {
      layer.prefetch();
    }
  }

  public int datoms() {
    int datoms = 0;
    for (Layer layer : layers) {
      datoms += layer.datoms;
    }
    return datoms;
  }

  /** Counts the entities, each once for every layer that has it. */
  public int entities() {
    int entities = 0;
    for (Layer layer : layers) {
      entities += layer.entities.length;
    }
    return entities;
  }

  public int heapBytes() {
    int bytes = 0;
    for (Layer layer : layers) {
      bytes += layer.heapBytes();
    }
    return bytes;
  }

  /** Lists the attributes for which an entity has datoms, which need not hold at t. */
  public List<Attribute> attributesOf(long e, long t, Schema schema) {
    List<Attribute> attributes = new ArrayList<>();
    Attributes at = new Attributes(t);
    at.open(this, e);
    for (int a; (a = at.next()) != Holdings.END; ) {
      Attribute attribute = schema.attribute(a);
      if (attribute != null) {
        attributes.add(attribute);
      }
    }
    return attributes;
  }

  /** Returns how much of {@link #heapBytes} is one entity's. */
  public int bytesOf(long e) {
    int bytes = 0;
    for (Layer layer : layers) {
      bytes += layer.bytesOf(e);
    }
    return bytes;
  }

  /** Returns what holds at t for one entity and one attribute or all, by attribute and value. */
  public List<Datom> facts(long e, int a, long t, Schema schema) {
    Layer.Groups groups = groups(e);
    if (groups == null) {
      return List.of();
    }
    List<Datom> out = new ArrayList<>(a == Scan.ANY ? 12 : 1);
    addFacts(groups, a, t, schema, out);
    return out;
  }

  /** Returns the datom by which an entity holds a {@link Key#value value} at t, or null. */
  public @Nullable Datom holding(long e, Key value, long t, Schema schema) {
    for (Datom fact : facts(e, (int) value.id(), t, schema)) {
      if (Values.compare(fact.v(), value.value()) == 0) {
        return fact;
      }
    }
    return null;
  }

  /** Tells whether an entity has a value of an attribute at t. */
  public boolean holds(long e, Attribute attribute, Object value, long t) {
    Attributes at = new Attributes(t);
    at.open(this, e);
    int a = at.next();
    while (a < attribute.id()) {
      a = at.next();
    }
    if (a != attribute.id()) {
      return false;
    }
    if (!attribute.many()) {
      return Values.compare(at.value(attribute), value) == 0;
    }
    return Collections.binarySearch(
            at.values(attribute, 0, Integer.MAX_VALUE), value, Values::compare)
        >= 0;
  }

  private Layer.@Nullable Groups groups(long e) {
    Layer.Groups groups = null;
    for (Layer layer : layers) {
      int place = layer.find(e);
      if (place >= 0) {
        groups = layer.groups(place, groups);
      }
    }
    return groups;
  }

  /** Streams what holds at t for a scan's entities and attribute, in EAVT order. */
  public Iterator<Datom> facts(Scan scan, Sieve sieve, long t, Schema schema) {
    Entities entities = new Entities(scan, sieve);
    List<Datom> facts = new ArrayList<>(1);
    return new Datoms.Source() {
      private int taken;

      @Override
      public @Nullable Datom advance() {
        while (taken == facts.size()) {
          Layer.Groups groups = entities.next();
          if (groups == null) {
            return null;
          }
          facts.clear();
          taken = 0;
          addFacts(groups, scan.a(), t, schema, facts);
        }
        return facts.get(taken++);
      }
    };
  }

  /** Returns the datoms of a scan's entities and attribute in a stretch of time, in EAVT order. */
  public List<Datom> changes(Scan scan, long afterT, long upToT) {
    List<Datom> out = new ArrayList<>();
    if (scan.firstE() == scan.lastE()) {
      addChanges(groups(scan.firstE()), scan.a(), afterT, upToT, out);
      return out;
    }
    Entities entities = new Entities(scan, Sieve.OPEN);
    for (Layer.Groups newest; (newest = entities.next()) != null; ) {
      addChanges(newest, scan.a(), afterT, upToT, out);
    }
    return out;
  }

  /** Returns the datoms of some attributes up to t. Only those of one field are in any order. */
  public List<Datom> changes(BitSet attributes, long upToT) {
    List<Datom> out = new ArrayList<>();
    Layer.Groups at = new Layer.Groups(null);
    for (Layer layer : layers) {
      for (int place = 0; place < layer.entities.length; place++) {
        for (at.open(layer, place).next(); at.a != Layer.Groups.END; at.next()) {
          if (attributes.get(at.a)) {
            at.changes(-1, upToT, out);
          }
        }
      }
    }
    return out;
  }

  private static void addChanges(
      Layer.@Nullable Groups newest, int only, long afterT, long upToT, List<Datom> out) {
    for (int a = -1; newest != null && (a = newest.nextInAll(a)) != Layer.Groups.END; ) {
      if (only == Scan.ANY || only == a) {
        newest.changesInAll(a, afterT, upToT, out);
      }
    }
  }

  /** Returns the highest entity with a datom up to t, or {@link Ids#NONE}. */
  public long lastEntity(long t) {
    long last = Ids.NONE;
    for (Layer layer : layers) {
      for (int place = layer.entities.length - 1;
          place >= 0 && layer.entities[place] > last;
          place--) {
        if (layer.lastT <= t
            || !changes(Scan.entity(layer.entities[place], Scan.ANY), -1, t).isEmpty()) {
          last = layer.entities[place];
        }
      }
    }
    return last;
  }

  /** Walks those of a scan's entities that a sieve lets through. */
  private final class Entities {
    private final long[][] lists = new long[layers.length][];
    private final int[] places = new int[layers.length];
    private final long lastE;
    private final Sieve sieve;

    Entities(Scan scan, Sieve sieve) {
      this.lastE = Math.min(scan.lastE(), Ids.LIMIT);
      this.sieve = sieve;
      for (int i = 0; i < layers.length; i++) {
        lists[i] = sieve.shortlist(layers[i].entities);
        int found = Arrays.binarySearch(lists[i], scan.firstE());
        places[i] = found < 0 ? -found - 1 : found;
      }
    }

    /** Opens the next in every layer that has it, or returns null after the last. */
    Layer.@Nullable Groups next() {
      while (true) {
        long e = Long.MAX_VALUE;
        for (int i = 0; i < lists.length; i++) {
          e = Math.min(e, at(i));
        }
        if (e > lastE) {
          return null;
        }
        boolean admitted = sieve.admits(e);
        Layer.Groups groups = null;
        for (int i = 0; i < lists.length; i++) {
          int place = at(i) == e ? places[i]++ : -1;
          if (admitted && lists[i].length < layers[i].entities.length) {
            place = layers[i].find(e);
          }
          groups = admitted && place >= 0 ? layers[i].groups(place, groups) : groups;
        }
        if (admitted) {
          return groups;
        }
      }
    }

    private long at(int layer) {
      return places[layer] < lists[layer].length ? lists[layer][places[layer]] : Long.MAX_VALUE;
    }
  }

  private static void addFacts(
      Layer.Groups newest, int only, long t, Schema schema, List<Datom> out) {
    Attributes at = new Attributes(newest, t);
    int last = only == Scan.ANY ? Holdings.END - 1 : only;
    for (int a; (a = at.next()) <= last; ) {
      Attribute attribute = only == Scan.ANY || a == only ? schema.attribute(a) : null;
      if (attribute != null) {
        at.addFacts(attribute, out);
      }
    }
  }
}
