package dev.varve.index.run.read;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongHashSet;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.TextRead;
import dev.varve.index.run.format.AttributeStats;
import dev.varve.index.run.format.Extent;
import dev.varve.index.run.format.Key;
import dev.varve.index.run.format.KeyRange;
import dev.varve.index.run.format.PostingBlock;
import dev.varve.index.run.format.TextPartition;
import dev.varve.index.text.TextSearch;
import dev.varve.storage.Block;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One search of the runs' full-text indexes. A text lies in one partition, so each is searched by
 * itself. Its cost follows the rarest word: since the caller tests every text that is proposed, a
 * far more common word is simply left out. For one thread, which it blocks.
 */
public final class TextLookup {
  private static final int MOST_WORDS = 8;
  private static final int PARTITIONS_TOGETHER = 32;

  /** Fetching one candidate costs about as much as scanning so many texts. */
  private static final int TEXTS_PER_CANDIDATE = 3;

  /** It also costs more than reading so many postings. */
  private static final int POSTINGS_PER_CANDIDATE = 256;

  private static final int FEW_CANDIDATES = 1024;

  /** A word's postings in one partition, which stay compressed until they are needed. */
  private final class Postings {
    final List<Spelling> spellings = new ArrayList<>();
    int current;

    /** Counts those of neighbouring words in the first and the last block too. */
    long size;

    boolean isWhole;

    Postings(OpenRun run, TextPartition partition, TextSearch.Word sought) {
      for (TextSearch.Word one : sought.indexed()) {
        byte[] word = TextPartition.indexed(one.text());
        KeyRange keys = partition.keys(word, one.isPrefix());
        spellings.add(
            new Spelling(
                word,
                one.isPrefix(),
                run.blocks(Key.FILTERS, keys.from(), keys.to()),
                new ArrayList<>()));
      }
    }

    void readBlock() {
      Block block = spellings.get(current).stream().next();
      if (block == null) {
        isWhole = ++current == spellings.size();
      } else {
        spellings.get(current).blocks().add(block);
        size += PostingBlock.size(block.payload());
        heldBytes += block.payload().length;
        read.room().accept(heldBytes);
        read.work().accept(1 + block.payload().length / 256);
      }
    }

    boolean exceeds(long postings) {
      return spellings.stream().anyMatch(one -> one.blocks().size() > 2) && size > postings;
    }

    void forEach(LongConsumer taker) {
      spellings.forEach(one -> one.forEach(taker));
    }
  }

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Spelling(byte[] word, boolean isPrefix, BlockStream stream, List<Block> blocks) {
    void forEach(LongConsumer taker) {
      for (Block block : blocks) {
        for (PostingBlock in = new PostingBlock(block.payload()); in.nextWord(); ) {
          int differsAt = Arrays.mismatch(word, in.word());
          while ((differsAt < 0 || (isPrefix && differsAt == word.length)) && in.hasEntity()) {
            taker.accept(in.nextEntity());
          }
        }
      }
    }
  }

  private record Place(OpenRun run, TextPartition partition) {}

  private final TextRead read;
  private final List<TextSearch.Word> words;
  private final LongArrayList found = new LongArrayList();
  private long heldBytes;

  TextLookup(TextRead read) {
    this.read = read;
    this.words =
        read.search().phrases().stream()
            .flatMap(List::stream)
            .filter(word -> !word.indexed().isEmpty())
            .distinct()
            .sorted(Comparator.comparingInt(word -> -word.text().length()))
            .limit(MOST_WORDS)
            .toList();
  }

  public static boolean isIndexed(OpenRun run, int a) {
    return !extents(run, TextPartition.keysOf(a)).isEmpty();
  }

  public static List<TextPartition> partitions(OpenRun run, int a) {
    return TextPartition.in(extents(run, TextPartition.keysOf(a)), a);
  }

  public static List<Extent> extents(OpenRun run, KeyRange keys) {
    return run.extents(Key.stored(Key.FILTERS, keys.from()), Key.stored(Key.FILTERS, keys.to()));
  }

  /** As {@link dev.varve.index.run.Runs#propose}. */
  TextRead.@Nullable Proposal propose(List<OpenRun> runs, long upToT) {
    List<Place> places = new ArrayList<>();
    List<RunRef> unindexed = new ArrayList<>();
    long indexedTexts = 0;
    long otherTexts = 0;
    for (OpenRun run : runs) {
      AttributeStats stats = run.overlaps(0, upToT) ? run.stats(read.a()) : null;
      if (stats != null && isIndexed(run, read.a())) {
        partitions(run, read.a()).forEach(partition -> places.add(new Place(run, partition)));
        indexedTexts += stats.datoms();
      } else if (stats != null) {
        unindexed.add(run.ref);
        otherTexts += stats.datoms();
      }
    }
    long most = Math.min(read.most(), Math.max(FEW_CANDIDATES, indexedTexts / TEXTS_PER_CANDIDATE));
    if (words.isEmpty() || places.isEmpty() || otherTexts > most * TEXTS_PER_CANDIDATE) {
      return null;
    }
    for (int from = 0; from < places.size(); from += PARTITIONS_TOGETHER) {
      if (!search(
          places.subList(from, Math.min(places.size(), from + PARTITIONS_TOGETHER)), most)) {
        return null;
      }
    }
    return new TextRead.Proposal(found, unindexed);
  }

  /** Searches partitions that share their first round trip. Returns false if it found too much. */
  private boolean search(List<Place> places, long most) {
    List<Postings> all = new ArrayList<>();
    for (Place place : places) {
      words.forEach(word -> all.add(new Postings(place.run(), place.partition(), word)));
    }
    BlockStream.start(
        all.stream().flatMap(list -> list.spellings.stream()).map(Spelling::stream).toList(),
        BlockStream.FIRST_READ_BYTES);
    while (!all.isEmpty()) {
      List<Postings> ofPartition = all.subList(0, words.size());
      heldBytes = (long) Long.BYTES * found.buffer.length;
      if (!intersect(ofPartition, most - found.size())) {
        return false;
      }
      ofPartition.clear();
    }
    return true;
  }

  private boolean intersect(List<Postings> lists, long most) {
    Postings rarest;
    do {
      rarest = Collections.min(lists, Comparator.comparingLong(list -> list.size));
      if (rarest.exceeds(most * (lists.size() > 1 ? POSTINGS_PER_CANDIDATE : 2))) {
        return false;
      }
      rarest.readBlock();
    } while (!rarest.isWhole);
    heldBytes += 4L * Long.BYTES * rarest.size;
    read.room().accept(heldBytes);
    LongHashSet kept = new LongHashSet();
    rarest.forEach(kept::add);
    for (Postings other : lists) {
      while (!other.isWhole && !other.exceeds((long) POSTINGS_PER_CANDIDATE * kept.size())) {
        other.readBlock();
      }
      if (other.isWhole && !other.equals(rarest) && !kept.isEmpty()) {
        kept = alsoIn(kept, other);
      }
    }
    found.addAll(kept);
    return kept.size() <= most;
  }

  private static LongHashSet alsoIn(LongHashSet entities, Postings list) {
    LongHashSet both = new LongHashSet();
    list.forEach(e -> {
      if (entities.contains(e)) {
        both.add(e);
      }
    });
    return both;
  }
}
