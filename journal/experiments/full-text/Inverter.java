package dev.varve.index.run.write;

import dev.varve.index.run.format.PostingBlock;
import dev.varve.index.run.format.TextPartition;
import dev.varve.index.text.Tokenizer;
import dev.varve.model.codec.ByteReader;
import dev.varve.model.codec.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ObjLongConsumer;

/** Turns the texts of one {@link TextPartition} into its postings, in memory. For one thread. */
public final class Inverter {
  private static final int HEAP_BYTES_PER_WORD = 200;

  private static final class Postings {
    final ByteWriter entities = new ByteWriter(16);
    long lastE;
  }

  /** A key has a character for each byte of an indexed word, so it sorts as they do. */
  private final Map<String, Postings> byWord = new HashMap<>();

  private long postingBytes;
  private int texts;

  public Inverter() {
    post("", 0);
  }

  /** Takes the next text. Entities must not fall. */
  public void add(long e, String text) {
    texts++;
    Tokenizer.forEachWord(text, word -> post(word, e));
  }

  private void post(String word, long e) {
    Postings postings =
        byWord.computeIfAbsent(
            new String(TextPartition.indexed(word), StandardCharsets.ISO_8859_1),
            unused -> new Postings());
    int before = postings.entities.size();
    if (before == 0 || postings.lastE != e) {
      PostingBlock.writeEntity(postings.entities, postings.lastE, e);
      postings.lastE = e;
      postingBytes += postings.entities.size() - before;
    }
  }

  public int texts() {
    return texts;
  }

  /** A list's buffer is two thirds full on average. */
  long heapBytes() {
    return (long) HEAP_BYTES_PER_WORD * byWord.size() + postingBytes * 3 / 2;
  }

  /** Gives a taker every posting, by word and then by entity. */
  public void forEach(ObjLongConsumer<byte[]> taker) {
    byWord.entrySet().stream()
        .sorted(Map.Entry.comparingByKey())
        .forEachOrdered(entry -> {
          byte[] word = entry.getKey().getBytes(StandardCharsets.ISO_8859_1);
          ByteWriter entities = entry.getValue().entities;
          ByteReader in = new ByteReader(entities.buffer(), 0, entities.size());
          for (long e = 0; in.remaining() > 0; ) {
            e = PostingBlock.readEntity(in, e);
            taker.accept(word, e);
          }
        });
  }
}
