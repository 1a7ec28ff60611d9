package dev.varve.db;

import dev.varve.model.codec.ByteReader;
import dev.varve.model.codec.ByteWriter;
import dev.varve.model.codec.Codec;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Histories from the beginning up to exactly one t, on their way from one node's cache to
 * another's. They travel as they are cached, so neither end decodes a datom.
 */
public final class Parcel {
  public static final Parcel EMPTY = new Parcel(0, Map.of());

  public static final Codec<Parcel> CODEC =
      new Codec<>() {
        @Override
        public void write(ByteWriter out, Parcel parcel) {
          out.writeVarLong(parcel.t).writeVarLong(parcel.histories.size());
          parcel.histories.forEach((key, history) -> {
            key.write(out);
            history.write(out);
          });
        }

        @Override
        public Parcel read(ByteReader in) {
          Parcel parcel = new Parcel(in.readVarLong(), new LinkedHashMap<>());
          for (int left = in.readLength(); left > 0; left--) {
            parcel.histories.put(Key.read(in), History.read(in));
          }
          return parcel;
        }
      };

  /** Asks for some histories, up to a t that is at least this one. */
  public static final class Order {
    public static final Codec<Order> CODEC =
        new Codec<>() {
          @Override
          public void write(ByteWriter out, Order order) {
            out.writeVarLong(order.t).writeVarLong(order.keys.size());
            order.keys.forEach(key -> key.write(out));
          }

          @Override
          public Order read(ByteReader in) {
            Order order = new Order(in.readVarLong(), new ArrayList<>());
            for (int left = in.readLength(); left > 0; left--) {
              order.keys.add(Key.read(in));
            }
            return order;
          }
        };

    final long t;
    final List<Key> keys;

    Order(long t, List<Key> keys) {
      this.t = t;
      this.keys = keys;
    }
  }

  final long t;
  final Map<Key, History> histories;

  Parcel(long t, Map<Key, History> histories) {
    this.t = t;
    this.histories = histories;
  }
}
