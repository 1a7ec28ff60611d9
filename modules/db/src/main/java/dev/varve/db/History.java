package dev.varve.db;

import dev.varve.index.run.PackedDatoms;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.codec.ByteReader;
import dev.varve.model.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The datoms of one {@link Key} from the beginning, as a few {@link Layer}s, oldest first.
 * Immutable.
 *
 * <p>Each layer is at least four times the size of the next, so adding a transaction to a long
 * history does not copy it.
 */
final class History {
  static final History EMPTY = new History(new Layer[0]);

  /** Stands for a history that is too long to hold. Histories only grow, so this stays true. */
  static final History GIANT = new History(new Layer[0]);

  private static final int GROWTH = 4;
  private static final int SMALL_LAYER_BYTES = 512;

  private final Layer[] layers;

  private History(Layer[] layers) {
    this.layers = layers;
  }

  @SuppressWarnings("ReferenceEquality")
  boolean isGiant() {
    return this == GIANT;
  }

  /** Adds the datoms of later transactions, given in any order. */
  History plus(List<Datom> later) {
    if (later.isEmpty()) {
      return this;
    }
    Layer top = Layer.of(PackedDatoms.byEntity(later));
    int kept = layers.length;
    while (kept > 0
        && layers[kept - 1].heapBytes()
            <= Math.max(SMALL_LAYER_BYTES, GROWTH * (long) top.heapBytes())) {
      top = layers[--kept].merge(top);
    }
    Layer[] next = Arrays.copyOf(layers, kept + 1);
    next[kept] = top;
    return new History(next);
  }

  /** Reads what {@link #write} wrote. */
  static History read(ByteReader in) {
    if (in.readByte() != 0) {
      return GIANT;
    }
    Layer[] layers = new Layer[in.readLength()];
    Arrays.setAll(layers, _ -> Layer.read(in));
    return layers.length == 0 ? EMPTY : new History(layers);
  }

  /** Writes the history for another node. */
  void write(ByteWriter out) {
    if (isGiant()) {
      out.writeByte(1);
      return;
    }
    out.writeByte(0).writeVarLong(layers.length);
    for (Layer layer : layers) {
      layer.write(out);
    }
  }

  /** Returns every datom of a ref that is not a component, in any order. */
  List<Datom> outwardRefs(Schema schema) {
    List<Datom> refs = new ArrayList<>();
    for (Layer layer : layers) {
      for (int place = 0; place < layer.entities.length; place++) {
        for (Layer.Groups at = layer.groups(place, null); at.a != Layer.Groups.END; at.next()) {
          Attribute attribute = schema.attribute(at.a);
          if (attribute != null && attribute.isRef() && !attribute.component()) {
            at.changes(-1, Long.MAX_VALUE, refs);
          }
        }
      }
    }
    return refs;
  }

  /** Drops what came after t. */
  History upTo(long t) {
    return layers.length == 0 || layers[layers.length - 1].lastT <= t
        ? this
        : EMPTY.plus(changes(Scan.all(Index.EAVT), -1, t));
  }

  /** Speeds up a walk through every entity that follows at once. */
  void prefetch() {
    for (Layer layer : layers) {
      layer.prefetch();
    }
  }

  int datoms() {
    int datoms = 0;
    for (Layer layer : layers) {
      datoms += layer.datoms;
    }
    return datoms;
  }

  int heapBytes() {
    int bytes = 0;
    for (Layer layer : layers) {
      bytes += layer.heapBytes();
    }
    return bytes;
  }

  /** Returns what holds at t for one entity and one attribute or all, by attribute and value. */
  List<Datom> facts(long e, int a, long t, Schema schema) {
    Layer.Groups groups = groups(e);
    if (groups == null) {
      return List.of();
    }
    List<Datom> out = new ArrayList<>(a == Scan.ANY ? 12 : 1);
    addFacts(groups, a, t, schema, out);
    return out;
  }

  /** As {@link #facts(long, int, long, Schema)}, for some attributes in rising order. */
  List<Datom> facts(long e, int[] wanted, long t, Schema schema) {
    List<Datom> out = new ArrayList<>(wanted.length);
    Attributes at = attributes(e, t, schema);
    Attribute attribute = at == null ? null : at.next();
    for (int i = 0; at != null && attribute != null && i < wanted.length; ) {
      if (attribute.id() == wanted[i]) {
        at.addFacts(attribute, out);
      }
      if (attribute.id() < wanted[i]) {
        attribute = at.next();
      } else {
        i++;
      }
    }
    return out;
  }

  /** Opens an entity's attributes as of t, or returns null if it has never had any. */
  @Nullable Attributes attributes(long e, long t, Schema schema) {
    Layer.Groups groups = groups(e);
    return groups == null ? null : new Attributes(groups, t, schema);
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
  Iterator<Datom> facts(Scan scan, Sieve sieve, long t, Schema schema) {
    Passing[] places = placesOf(scan.firstE(), sieve);
    List<Datom> facts = new ArrayList<>(1);
    return new Datoms.Source() {
      private int taken;

      @Override
      @Nullable Datom advance() {
        while (taken == facts.size()) {
          Layer.Groups groups = nextEntity(places, scan.lastE());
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

  /** Returns the datoms of a scan's entities and attribute in a stretch of time, in any order. */
  List<Datom> changes(Scan scan, long afterT, long upToT) {
    List<Datom> out = new ArrayList<>();
    Passing[] places = placesOf(scan.firstE(), Sieve.OPEN);
    for (Layer.Groups newest; (newest = nextEntity(places, scan.lastE())) != null; ) {
      for (Layer.Groups groups = newest; groups != null; groups = groups.older) {
        for (; groups.a != Layer.Groups.END; groups.next()) {
          if (scan.a() == Scan.ANY || scan.a() == groups.a) {
            groups.changes(afterT, upToT, out);
          }
        }
      }
    }
    return out;
  }

  /** Returns the highest entity with a datom up to t, or {@link Ids#NONE}. */
  long lastEntity(long t) {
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

  private Passing[] placesOf(long firstE, Sieve sieve) {
    Passing[] places = new Passing[layers.length];
    for (int i = 0; i < layers.length; i++) {
      places[i] = new Passing(layers[i], sieve, firstE);
    }
    return places;
  }

  /** Opens the lowest entity at a place in any layer, and moves the places past it. */
  private static Layer.@Nullable Groups nextEntity(Passing[] places, long lastE) {
    long e = Long.MAX_VALUE;
    for (Passing place : places) {
      e = Math.min(e, place.entity());
    }
    Layer.Groups groups = null;
    for (int i = 0; i < places.length && e <= Math.min(lastE, Ids.LIMIT); i++) {
      groups = places[i].open(e, groups);
    }
    return groups;
  }

  private static void addFacts(
      Layer.Groups newest, int only, long t, Schema schema, List<Datom> out) {
    Attributes at = new Attributes(newest, t, schema);
    for (Attribute attribute;
        (attribute = at.next()) != null && (only == Scan.ANY || attribute.id() <= only); ) {
      if (only == Scan.ANY || attribute.id() == only) {
        at.addFacts(attribute, out);
      }
    }
  }
}
