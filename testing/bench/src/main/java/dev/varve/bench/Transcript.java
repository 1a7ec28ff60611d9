package dev.varve.bench;

import dev.varve.api.Basis;
import dev.varve.api.Change;
import dev.varve.api.Fact;
import dev.varve.api.HistoryRequest;
import dev.varve.api.Provenance;
import dev.varve.model.Keyword;
import dev.varve.oracle.load.Claim;
import dev.varve.oracle.load.ClaimsSchema;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Every answer that a driver was given, for {@link Marking} once the run is over. An answer that is
 * to be retold is kept whole. Of another claim only the version is kept, and of another history
 * only its transactions. Only the same build reads the file. Thread-safe.
 */
final class Transcript implements AutoCloseable {
  static final String SUFFIX = ".answers";

  /** What the file is called until its driver has closed it. */
  static final String OPEN_SUFFIX = ".answering";

  private static final int CLAIM = 1;
  private static final int HISTORY = 2;
  private static final int ROWS = 3;
  private static final List<Question> QUESTIONS = List.of(Question.values());
  private static final Keyword UNTOLD = new Keyword("bench/untold");

  /**
   * A read that fell due at some moment.
   *
   * @param basis as it was sent
   * @param leastT what the newest basis had to reach, since it never goes back
   * @param leastVersion that of the write which is being read back, or 0
   */
  record Asked(long intendedNs, Claim claim, Basis basis, long leastT, int leastVersion) {}

  /** An answer as it is read back. */
  sealed interface Entry {
    record WholeClaim(Asked asked, boolean retold, Target.Pulled answer) implements Entry {}

    record History(Asked asked, boolean retold, HistoryRequest.Page answer) implements Entry {}

    record Rows(Asked asked, boolean retold, Question question, Target.Found answer)
        implements Entry {}

    Asked asked();

    /** Tells whether every value is there, to be checked. */
    boolean retold();
  }

  private interface Body {
    void write(DataOutputStream out, boolean retold) throws IOException;
  }

  private final Path folder;
  private final String name;
  private final RecordFile file;
  private final int retellOneIn;
  private final AtomicLong answers = new AtomicLong();

  Transcript(Path folder, String name, int retellOneIn) throws IOException {
    this.folder = folder;
    this.name = name;
    this.retellOneIn = retellOneIn;
    file = new RecordFile(folder.resolve(name + OPEN_SUFFIX));
  }

  void add(Asked asked, Target.Pulled answer) {
    Map<?, ?> claim = answer.claim();
    add(
        CLAIM,
        asked,
        answer.t(),
        (out, retold) -> {
          out.writeBoolean(claim != null);
          if (claim != null) {
            Trees.write(retold ? claim : Comparison.get(claim, ClaimsSchema.VERSION), out);
          }
        });
  }

  void add(Asked asked, HistoryRequest.Page answer) {
    add(
        HISTORY,
        asked,
        answer.t(),
        (out, retold) -> {
          if (retold) {
            writeChanges(answer.changes(), out);
          } else {
            writeTransactions(answer.changes(), out);
          }
        });
  }

  void add(Asked asked, Question question, Target.Found answer) {
    add(
        ROWS,
        asked,
        answer.t(),
        (out, _) -> {
          out.write(QUESTIONS.indexOf(question));
          Trees.write(answer.rows(), out);
        });
  }

  private void add(int kind, Asked asked, long t, Body body) {
    boolean retold = answers.getAndIncrement() % retellOneIn == 0;
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(64);
    try {
      DataOutputStream out = new DataOutputStream(bytes);
      out.write(kind);
      out.writeBoolean(retold);
      out.writeLong(asked.intendedNs());
      out.writeInt(asked.claim().rank());
      out.writeInt(asked.claim().generation());
      Instant date = asked.basis().asOfInstant();
      Trees.write(date != null ? date : asked.basis().asOfT(), out);
      out.writeLong(asked.leastT());
      out.writeInt(asked.leastVersion());
      out.writeLong(t);
      body.write(out, retold);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    file.add(bytes.toByteArray());
  }

  /** Reads up to the last whole answer. */
  static void read(Path file, Consumer<Entry> entries) {
    RecordFile.read(
        file,
        (kind, in) -> {
          boolean retold = in.readBoolean();
          Asked asked =
              new Asked(
                  in.readLong(),
                  new Claim(in.readInt(), in.readInt()),
                  basis(Trees.read(in)),
                  in.readLong(),
                  in.readInt());
          long t = in.readLong();
          entries.accept(
              switch (kind) {
                case CLAIM ->
                    new Entry.WholeClaim(asked, retold, new Target.Pulled(t, claim(in, retold)));
                case HISTORY -> {
                  List<Change> changes = retold ? readChanges(in) : readTransactions(in);
                  yield new Entry.History(
                      asked, retold, new HistoryRequest.Page(t, changes, null, List.of()));
                }
                case ROWS ->
                    new Entry.Rows(
                        asked,
                        retold,
                        QUESTIONS.get(in.readByte()),
                        new Target.Found(t, (List<?>) value(in)));
                default -> throw new IOException(file + " is damaged, or from another build");
              });
        });
  }

  void flush() {
    file.flush();
  }

  @Override
  public void close() throws IOException {
    file.close();
    Files.move(folder.resolve(name + OPEN_SUFFIX), folder.resolve(name + SUFFIX));
  }

  private static Basis basis(@Nullable Object asOf) {
    return switch (asOf) {
      case Instant date -> Basis.NEWEST.asOf(date);
      case Long t -> Basis.NEWEST.asOf(t);
      case null, default -> Basis.NEWEST;
    };
  }

  private static @Nullable Map<?, ?> claim(DataInputStream in, boolean retold) throws IOException {
    if (!in.readBoolean()) {
      return null;
    }
    Object kept = Trees.read(in);
    return retold ? (Map<?, ?>) kept : Collections.singletonMap(ClaimsSchema.VERSION, kept);
  }

  private static void writeChanges(List<Change> changes, DataOutputStream out) throws IOException {
    out.writeInt(changes.size());
    Provenance last = null;
    for (Change change : changes) {
      Fact fact = change.fact();
      out.writeLong(fact.e());
      Trees.write(fact.a(), out);
      Trees.write(fact.v(), out);
      out.writeLong(fact.t());
      out.writeBoolean(fact.added());
      boolean same = change.provenance().equals(last);
      out.writeBoolean(same);
      last = change.provenance();
      if (!same) {
        write(last, out);
      }
    }
  }

  private static List<Change> readChanges(DataInputStream in) throws IOException {
    List<Change> changes = new ArrayList<>();
    for (int left = in.readInt(); left > 0; left--) {
      Fact fact =
          new Fact(in.readLong(), (Keyword) value(in), value(in), in.readLong(), in.readBoolean());
      changes.add(
          new Change(fact, in.readBoolean() ? changes.getLast().provenance() : provenance(in)));
    }
    return changes;
  }

  /** Writes each t that differs from the one before, and the provenance that came with the last. */
  private static void writeTransactions(List<Change> changes, DataOutputStream out)
      throws IOException {
    Change opening = null;
    for (Change change : changes) {
      if (opening == null || change.fact().t() != opening.fact().t()) {
        opening = change;
        out.writeBoolean(true);
        out.writeLong(change.fact().t());
      }
    }
    out.writeBoolean(false);
    if (opening != null) {
      write(opening.provenance(), out);
    }
  }

  private static List<Change> readTransactions(DataInputStream in) throws IOException {
    List<Fact> facts = new ArrayList<>();
    while (in.readBoolean()) {
      facts.add(new Fact(0, UNTOLD, "", in.readLong(), true));
    }
    if (facts.isEmpty()) {
      return List.of();
    }
    Provenance last = provenance(in);
    return facts.stream().map(fact -> new Change(fact, last)).toList();
  }

  private static void write(Provenance provenance, DataOutputStream out) throws IOException {
    Trees.write(provenance.instant(), out);
    Trees.write(provenance.author(), out);
    Trees.write(provenance.user(), out);
    Trees.write(provenance.reason(), out);
  }

  private static Provenance provenance(DataInputStream in) throws IOException {
    return new Provenance(
        (Instant) value(in), (String) value(in), (String) Trees.read(in), (String) Trees.read(in));
  }

  private static Object value(DataInputStream in) throws IOException {
    return Objects.requireNonNull(Trees.read(in), "an answer lacks a value");
  }
}
