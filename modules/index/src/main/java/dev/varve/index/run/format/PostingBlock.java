package dev.varve.index.run.format;

import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.Ids;

/**
 * Reads a block of a {@link TextPartition}, by word and then by entity. A long list goes on in the
 * next block.
 *
 * <pre>
 * block    = postings:varint words entities                   (two {@link Columns})
 * words    = (length:varint word bytesOfItsEntities:varint)*
 * entities = (family:varint member:varint)*
 * </pre>
 *
 * <p>A family is a step from the word's last one in the block. Within a family, so is a member.
 */
public final class PostingBlock {
  private final ByteReader words;
  private final ByteReader entities;
  private byte[] word = {};
  private int wordEnd;
  private long e;

  public PostingBlock(byte[] payload) {
    ByteReader in = new ByteReader(payload);
    in.readVarInt();
    words = Columns.read(in);
    entities = Columns.read(in);
    wordEnd = entities.position();
  }

  /** Counts a block's postings without decoding it. */
  public static int size(byte[] payload) {
    return new ByteReader(payload).readVarInt();
  }

  public boolean nextWord() {
    if (words.remaining() == 0) {
      return false;
    }
    entities.skip(wordEnd - entities.position());
    word = words.readBytes();
    wordEnd += words.readVarInt();
    e = 0;
    return true;
  }

  public byte[] word() {
    return word;
  }

  public boolean hasEntity() {
    return entities.position() < wordEnd;
  }

  public long nextEntity() {
    long families = entities.readVarLong();
    e = entities.readVarLong() + (families == 0 ? e : Ids.of(Ids.family(e) + families, 0));
    return e;
  }

  static void writeEntity(ByteWriter out, long before, long e) {
    long families = Ids.family(e) - Ids.family(before);
    out.writeVarLong(families).writeVarLong(families == 0 ? e - before : Ids.member(e));
  }
}
