package dev.varve.index.run.format;

import dev.varve.model.ByteWriter;
import java.util.Arrays;

/** Cuts a partition's postings into {@link PostingBlock}s. For one thread. */
public final class PostingWriter implements AutoCloseable {
  private final TextPartition partition;
  private final int blockBytes;
  private final PageSink out;
  private final Columns columns = new Columns(true);
  private final ByteWriter words = new ByteWriter();
  private final ByteWriter entities = new ByteWriter();
  private byte[] firstKey = {};
  private byte[] lastWord = {};
  private long lastE;
  private int wordStart;
  private int postings;

  public PostingWriter(TextPartition partition, int blockBytes, PageSink out) {
    this.partition = partition;
    this.blockBytes = blockBytes;
    this.out = out;
  }

  /** Takes the next posting, by word and then by entity. */
  public void add(byte[] word, long e) {
    if (postings > 0 && words.size() + entities.size() >= blockBytes) {
      flush();
    }
    if (postings == 0) {
      firstKey = partition.storedKey(word, e);
    } else if (!Arrays.equals(word, lastWord)) {
      endWord();
    }
    PostingBlock.writeEntity(entities, entities.size() == wordStart ? 0 : lastE, e);
    lastWord = word;
    lastE = e;
    postings++;
  }

  /** Returns once every posting, of which there must be one, is stored. */
  public void finish() {
    flush();
    out.finish();
  }

  private void endWord() {
    words.writeBytes(lastWord).writeVarLong(entities.size() - wordStart);
    wordStart = entities.size();
  }

  private void flush() {
    endWord();
    ByteWriter payload = new ByteWriter().writeVarLong(postings);
    columns.write(payload, words);
    columns.write(payload, entities);
    out.add(firstKey, partition.storedKey(lastWord, lastE), payload.toArray(), postings);
    words.truncate(0);
    entities.truncate(0);
    wordStart = 0;
    postings = 0;
  }

  @Override
  public void close() {
    columns.close();
  }
}
