package dev.varve.index.refusal;

import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.VarveException;
import dev.varve.model.codec.Codec;
import dev.varve.runtime.Host;
import dev.varve.storage.RefReader;
import dev.varve.storage.Refs;
import dev.varve.storage.SegmentId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The refs of refusals: a journal, which is a head and a ring of pages, and the list of tables.
 * Keys move in that order, and reach the next place before they leave the last.
 *
 * <pre>
 * value = {@link Start} (one of the records here), both as {@link Codec#of} writes them
 * </pre>
 */
public final class RefusalRefs {
  /** What each value begins with. No writer replaces that of a later epoch. */
  public record Start(int format, long epoch) {
    public static final Codec<Start> CODEC = Codec.of(Start.class);

    public static Start of(RefReader.Ref ref) {
      return ref.version() == 0 ? new Start(FORMAT, 0) : CODEC.read(new ByteReader(ref.bytes()));
    }
  }

  /** One ref, and what it counts as until it is set. */
  public record Slot<T>(String name, Codec<T> codec, T unset) {
    public byte[] encode(long epoch, T value) {
      ByteWriter out = new ByteWriter();
      Start.CODEC.write(out, new Start(FORMAT, epoch));
      codec.write(out, value);
      return out.toArray();
    }

    public T decode(RefReader.Ref ref) {
      if (ref.version() == 0) {
        return unset;
      }
      ByteReader in = new ByteReader(ref.bytes());
      int format = Start.CODEC.read(in).format;
      if (format != FORMAT) {
        throw VarveException.invalid(
            "the list of refusals has format " + format + ", which needs a later release");
      }
      return codec.read(in);
    }
  }

  /**
   * Refusals that were stored together. Up to 0.6.0 their words came with them, encrypted. The
   * format keeps that place, where a writer of 0.6.0 finds that none are left.
   */
  public record Batch(List<RefusedKey> keys, Words words) {
    public Batch(List<RefusedKey> keys) {
      this(keys, new Words(new SegmentId.Job(0, 0), 0, new byte[0]));
    }
  }

  /** Deleting the segment of the secret erases them. */
  public record Words(SegmentId.Job secret, long untilMicros, byte[] encrypted) {}

  /** The batches that come after all pages, and the number of the page that will take them. */
  public record Head(long nextPage, List<Batch> batches) {}

  public record Page(List<Batch> batches) {}

  /** Words of refusals that 0.6.0 moved to segments. They are deleted, and never read. */
  public record WordTable(SegmentId.Job job, int parts, long rows, long untilMicros) {}

  /**
   * What the segments hold.
   *
   * @param firstPage the first page whose refusals they lack
   * @param recoveries how many the database had been through when this was checked against them
   */
  public record Tables(
      long firstPage, long recoveries, List<KeyTable> keys, List<WordTable> words) {
    public Tables(long firstPage, long recoveries, List<KeyTable> keys) {
      this(firstPage, recoveries, keys, List.of());
    }
  }

  /** Every refused key. */
  public record Snapshot(List<RefusedKey> journal, List<KeyTable> tables) {}

  public static final int FORMAT = 2;

  /** Log members hold refs in memory, and copy them into each file of their journals. */
  public static final int PAGES = 32;

  private static final String PREFIX = Refs.WRITERS + "refused/";
  private static final Codec<Page> PAGE = Codec.of(Page.class);

  public static final Slot<Head> HEAD =
      new Slot<>(PREFIX + "head", Codec.of(Head.class), new Head(0, List.of()));

  public static final Slot<Tables> TABLES =
      new Slot<>(PREFIX + "tables", Codec.of(Tables.class), new Tables(0, 0, List.of()));

  private RefusalRefs() {}

  public static Slot<Page> page(long number) {
    return new Slot<>(PREFIX + number % PAGES, PAGE, new Page(List.of()));
  }

  /** Blocks. */
  public static List<KeyTable> keyTables(Host host, RefReader refs) {
    return TABLES.decode(host.await(refs.peek(TABLES.name))).keys;
  }

  /** Reads the refs in the order in which keys move, and so misses none. Blocks. */
  public static Snapshot snapshot(Host host, RefReader refs) {
    List<Batch> batches = new ArrayList<>(HEAD.decode(host.await(refs.peek(HEAD.name))).batches);
    IntStream.range(0, PAGES)
        .mapToObj(RefusalRefs::page)
        .map(page -> refs.peek(page.name).thenApply(page::decode))
        .toList()
        .forEach(page -> batches.addAll(host.await(page).batches));
    return new Snapshot(
        batches.stream().flatMap(batch -> batch.keys.stream()).toList(), keyTables(host, refs));
  }
}
