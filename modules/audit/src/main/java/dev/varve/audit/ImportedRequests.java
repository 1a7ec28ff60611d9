package dev.varve.audit;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.runtime.Unit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The requests that commands have imported under keys that stand for their places. Read from the
 * log, it is exact whichever release saved them, and after a restore. Its methods block.
 */
public final class ImportedRequests {
  /** The longest log that is read for this, in transactions. Each takes 24 bytes of memory. */
  private static final int MOST = 10_000_000;

  /** The key that an import gives to a transaction without one. */
  private static final Pattern PLACE = Pattern.compile("(.+)/[1-9][0-9]*", Pattern.DOTALL);

  /** The author of what the commands import. */
  private static final String IMPORTER = "admin";

  /** A transaction, and the name of its import. */
  public record Found(String name, long t) {}

  private final Source source;
  private final Consumer<String> progress;
  private final int most;

  /** By t: the digest of each request and of its import's name, which is 0 if it has none. */
  private long[] requests = {};

  private long[] names = {};
  private int lastT;

  public ImportedRequests(Source source, Consumer<String> progress) {
    this(source, progress, MOST);
  }

  ImportedRequests(Source source, Consumer<String> progress, int most) {
    this.most = most;
    this.source = source;
    this.progress = progress;
  }

  /** Reads on to the last acknowledged transaction. Returns false if there are too many. */
  public boolean catchUp() {
    long goal = ImportMarks.patiently(source.host, source::acknowledged).t();
    if (goal > most) {
      return false;
    }
    requests = Arrays.copyOf(requests, (int) goal + 1);
    names = Arrays.copyOf(names, (int) goal + 1);
    LongConsumer done =
        new Findings(source.host, progress).stage("Reading", goal - lastT, "earlier transactions");
    replay(
        () -> lastT,
        goal,
        frame -> {
          lastT = (int) frame.t();
          requests[lastT] = frame.requestDigest();
          names[lastT] = digest(importOf(frame));
          done.accept(1);
        });
    return true;
  }

  /** Returns a test of whether a request's digest was imported, under any name but this. */
  public LongPredicate besides(@Nullable String name) {
    long[] sorted = imported(name).mapToLong(t -> requests[t]).toArray();
    Arrays.sort(sorted);
    return digest -> Arrays.binarySearch(sorted, digest) >= 0;
  }

  /** Returns the last transaction that made {@link #besides} pass a digest. */
  public Found last(long digest, @Nullable String besides) {
    int t = imported(besides).filter(one -> requests[one] == digest).max().orElseThrow();
    List<Frame> frames = new ArrayList<>();
    replay(() -> t - 1, t, frames::add);
    return new Found(Objects.requireNonNull(importOf(frames.getFirst())), t);
  }

  private IntStream imported(@Nullable String besides) {
    long left = digest(besides);
    return IntStream.rangeClosed(1, lastT).filter(t -> names[t] != 0 && names[t] != left);
  }

  private void replay(IntSupplier afterT, long toT, Consumer<Frame> each) {
    ImportMarks.patiently(
        source.host,
        () ->
            source.outlastCollection(_ -> {
              source.stored.replay(afterT.getAsInt(), toT, each);
              return Unit.UNIT;
            }));
  }

  private static long digest(@Nullable String name) {
    return name == null ? 0 : Hashing.komihash5_0().hashCharsToLong(name) | 1;
  }

  private static @Nullable String importOf(Frame frame) {
    Object author = "";
    String key = "";
    for (Datom datom : frame.datoms()) {
      if (Ids.isTransaction(datom.e()) && datom.a() == BuiltIns.TX_AUTHOR) {
        author = datom.v();
      } else if (Ids.isTransaction(datom.e()) && datom.a() == BuiltIns.TX_KEY) {
        key = (String) datom.v();
      }
    }
    Matcher place = PLACE.matcher(key);
    return author.equals(IMPORTER) && place.matches() ? place.group(1) : null;
  }
}
