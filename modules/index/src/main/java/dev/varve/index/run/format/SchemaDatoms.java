package dev.varve.index.run.format;

import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.Datom;
import dev.varve.model.codec.Codec;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A run's datoms that shape the schema, kept as the manifest has them: a list of datoms. There may
 * be a million, which take four times as much as objects.
 */
public final class SchemaDatoms implements Iterable<Datom> {
  private static final Codec<Datom> DATOM = Codec.of(Datom.class);

  public static final SchemaDatoms NONE = of(List.of());

  private final int count;
  private final byte[] bytes;
  private final int start;
  private final int length;

  private SchemaDatoms(int count, byte[] bytes, int start, int length) {
    this.count = count;
    this.bytes = bytes;
    this.start = start;
    this.length = length;
  }

  public static SchemaDatoms of(List<Datom> datoms) {
    ByteWriter out = new ByteWriter();
    datoms.forEach(datom -> DATOM.write(out, datom));
    return new SchemaDatoms(datoms.size(), out.buffer(), 0, out.size());
  }

  /** Returns a view of the reader's bytes, not a copy. */
  static SchemaDatoms read(ByteReader in) {
    int count = in.readLength();
    int start = in.position();
    for (int i = 0; i < count; i++) {
      DATOM.read(in);
    }
    return new SchemaDatoms(count, in.buffer(), start, in.position() - start);
  }

  void write(ByteWriter out) {
    out.writeVarLong(count).writeRaw(bytes, start, length);
  }

  @Override
  public Iterator<Datom> iterator() {
    ByteReader in = new ByteReader(bytes, start, start + length);
    return IntStream.range(0, count).mapToObj(unused -> DATOM.read(in)).iterator();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof SchemaDatoms datoms && view().equals(datoms.view());
  }

  @Override
  public int hashCode() {
    return view().hashCode();
  }

  private ByteBuffer view() {
    return ByteBuffer.wrap(bytes, start, length);
  }
}
