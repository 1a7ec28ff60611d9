package dev.varve.feed;

import dev.varve.index.run.PackedDatoms;
import dev.varve.index.run.Runs;
import dev.varve.model.codec.ByteReader;
import dev.varve.model.codec.ByteWriter;
import dev.varve.model.codec.Codec;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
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

  private static final Codec<List<Runs.Fetched>> RESULTS =
      new Codec<>() {
        @Override
        public void write(ByteWriter out, List<Runs.Fetched> results) {
          out.writeVarLong(results.size());
          for (Runs.Fetched result : results) {
            PackedDatoms.of(result.datoms()).write(out.writeByte(result.complete() ? 1 : 0));
          }
        }

        @Override
        public List<Runs.Fetched> read(ByteReader in) {
          List<Runs.Fetched> results = new ArrayList<>();
          for (int left = in.readLength(); left > 0; left--) {
            boolean complete = in.readByte() != 0;
            results.add(new Runs.Fetched(PackedDatoms.read(in), complete));
          }
          return results;
        }
      };

  static final Rpc<Fetch, List<Runs.Fetched>> FETCH =
      new Rpc<>("runs.fetch", EnumSet.allOf(Role.class), Codec.of(Fetch.class), RESULTS);

  static final Rpc<Date, Long> DATE = Rpc.open("runs.date", Date.class, Long.class);

  private RunsProtocol() {}
}
