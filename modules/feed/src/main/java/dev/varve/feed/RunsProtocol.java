package dev.varve.feed;

import dev.varve.db.Parcel;
import dev.varve.index.run.Listing;
import dev.varve.index.run.PackedDatoms;
import dev.varve.index.run.Runs;
import dev.varve.model.Datom;
import dev.varve.model.codec.ByteReader;
import dev.varve.model.codec.ByteWriter;
import dev.varve.model.codec.Codec;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;

/**
 * Short reads of the runs, which a relay makes for the peers on its machine. A request names
 * stretches of time and no runs, since any runs that reach far enough give the same answer.
 */
final class RunsProtocol {
  record Fetch(List<Runs.Read> reads, int maxDatoms) {}

  /** Asks for the last transaction up to {@code upToT} that is at or before an instant. */
  record Date(long instantMicros, long upToT) {}

  record Latest(List<Runs.Seek> seeks, long upToT) {}

  record Datoms(List<Datom> datoms) {}

  /** A result for each read. */
  private static final Codec<List<Runs.Fetched>> RESULTS =
      new Codec<>() {
        @Override
        public void write(ByteWriter out, List<Runs.Fetched> results) {
          out.writeVarLong(results.size());
          results.forEach(result -> writeFetched(out, result));
        }

        @Override
        public List<Runs.Fetched> read(ByteReader in) {
          List<Runs.Fetched> results = new ArrayList<>();
          for (int left = in.readLength(); left > 0; left--) {
            results.add(readFetched(in));
          }
          return results;
        }
      };

  private static final Codec<Listing.Found> FOUND =
      new Codec<>() {
        @Override
        public void write(ByteWriter out, Listing.Found found) {
          writeFetched(out, new Runs.Fetched(found.sure(), found.complete()));
          PackedDatoms.of(found.doubtful()).write(out);
          PackedDatoms.of(found.values()).write(out);
        }

        @Override
        public Listing.Found read(ByteReader in) {
          Runs.Fetched sure = readFetched(in);
          return new Listing.Found(
              sure.complete(), sure.datoms(), PackedDatoms.read(in), PackedDatoms.read(in));
        }
      };

  static final Rpc<Listing, Listing.Found> LIST =
      new Rpc<>("runs.list", EnumSet.allOf(Role.class), Codec.of(Listing.class), FOUND);

  /** Asks a list's {@link Homes home}, which passes it on to nobody. */
  static final Rpc<Listing, Listing.Found> OWN_LIST =
      new Rpc<>("runs.own-list", EnumSet.of(Role.RELAY), LIST.request(), FOUND);

  static final Rpc<Fetch, List<Runs.Fetched>> FETCH =
      new Rpc<>("runs.fetch", EnumSet.allOf(Role.class), Codec.of(Fetch.class), RESULTS);

  static final Rpc<Parcel.Order, Parcel> HISTORIES =
      new Rpc<>("runs.histories", EnumSet.allOf(Role.class), Parcel.Order.CODEC, Parcel.CODEC);

  static final Rpc<Unit, Unit> PROBE = Rpc.open("runs.probe", Unit.class, Unit.class);
  static final Rpc<Latest, Datoms> LATEST = Rpc.open("runs.latest", Latest.class, Datoms.class);
  static final Rpc<Date, Long> DATE = Rpc.open("runs.date", Date.class, Long.class);

  private RunsProtocol() {}

  private static void writeFetched(ByteWriter out, Runs.Fetched fetched) {
    PackedDatoms.of(fetched.datoms()).write(out.writeByte(fetched.complete() ? 1 : 0));
  }

  private static Runs.Fetched readFetched(ByteReader in) {
    boolean complete = in.readByte() != 0;
    return new Runs.Fetched(PackedDatoms.read(in), complete);
  }
}
