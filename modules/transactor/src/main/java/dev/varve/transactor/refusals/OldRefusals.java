package dev.varve.transactor.refusals;

import com.github.luben.zstd.Zstd;
import dev.varve.index.refusal.RefusalRefs;
import dev.varve.index.refusal.RefusalRefs.Start;
import dev.varve.index.refusal.RefusedKey;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.codec.Codec;
import dev.varve.runtime.Host;
import dev.varve.storage.RefReader;
import dev.varve.storage.Refs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Refusals in format 1, which kept them in refs alone, with their replies in clear. The keys move
 * to tables, and the refs are erased. An erased ref holds only a {@link Start}. Its methods block.
 */
final class OldRefusals {
  private record Entry(long key, long digest, long moment) {}

  private record Recent(long moment, long forgotten, List<Entry> entries) {}

  private record Packed(int length, byte[] bytes) {
    <T> T open(Class<T> type) {
      return Codec.of(type).decode(Zstd.decompress(bytes, length));
    }
  }

  private record Verdict(long key, long request, long attempt, long moment, byte[] refusal) {}

  private record Newest(List<Verdict> verdicts) {}

  private record Head(long moment, long[] pages, Packed newest) {}

  /** A name is a key's, whose value is its attempt, or a request's, whose value is a place. */
  private record Page(
      long moment, long forgotten, long[] names, long[] values, List<Packed> chunks) {}

  /** A writer of format 1 sets this before all else, and steps down if it has another format. */
  private static final String FENCE = Refs.WRITERS + "refusals";

  private static final String OLDER = Refs.WRITERS + "older-refusals";
  private static final String HEAD = Refs.WRITERS + "verdicts";
  private static final int PAGES = 32;

  /** A log member keeps a ref's last value until it has heard that the next one is chosen. */
  private static final Duration SPREADING = Duration.ofSeconds(1);

  final List<RefusedKey> keys = new ArrayList<>();
  private final List<String> unerased = new ArrayList<>();
  private final Host host;
  private final WritersRefs refs;
  private final byte[] erased;

  /** Shuts writers of format 1 out for good, and reads what they have left. */
  OldRefusals(Host host, WritersRefs refs) {
    this.host = host;
    this.refs = refs;
    this.erased = Start.CODEC.encode(new Start(RefusalRefs.FORMAT, refs.epoch));
    byte[] first = fence();
    if (first.length == 0) {
      return;
    }
    addRecent(first);
    List<String> names = new ArrayList<>(List.of(OLDER, HEAD));
    IntStream.range(0, PAGES).forEach(slot -> names.add(HEAD + "/" + slot));
    var reads = names.stream().map(refs::read).toList();
    for (int i = 0; i < names.size(); i++) {
      byte[] body = body(host.await(reads.get(i)).bytes());
      if (body.length > 0) {
        unerased.addFirst(names.get(i));
        switch (names.get(i)) {
          case OLDER -> addRecent(body);
          case HEAD -> add(Codec.of(Head.class).decode(body));
          default -> add(Codec.of(Page.class).decode(body));
        }
      }
    }
  }

  /** Call it once tables have the keys. */
  void erase() {
    unerased.forEach(name -> refs.replace(name, erased));
    host.await(host.delay(SPREADING));
    refs.replace(Refs.PURGE, erased);
    refs.replace(FENCE, erased);
  }

  private byte[] fence() {
    while (true) {
      RefReader.Ref ref = host.await(refs.read(FENCE));
      byte[] body = body(ref.bytes());
      if ((ref.version() > 0 && Start.of(ref).format() != 1)
          || refs.swap(FENCE, new ByteWriter().writeRaw(erased).writeRaw(body).toArray())) {
        return body;
      }
    }
  }

  private static byte[] body(byte[] value) {
    ByteReader in = new ByteReader(value);
    if (in.remaining() > 0) {
      Start.CODEC.read(in);
    }
    return in.readRaw(in.remaining());
  }

  private void addRecent(byte[] body) {
    Codec.of(Recent.class).decode(body).entries.forEach(entry -> addKey(entry.key, 0));
  }

  private void add(Head head) {
    for (Verdict verdict : head.newest.open(Newest.class).verdicts) {
      addKey(verdict.key, verdict.attempt);
    }
  }

  /**
   * Nothing tells the two kinds of name apart. Nobody looks one up as the other, so each is both.
   */
  private void add(Page page) {
    for (int i = 0; i < page.names.length; i++) {
      addKey(page.names[i], page.values[i]);
    }
  }

  private void addKey(long hash, long attempt) {
    keys.add(RefusedKey.at(RefusedKey.Name.unchecked(hash), attempt));
  }
}
