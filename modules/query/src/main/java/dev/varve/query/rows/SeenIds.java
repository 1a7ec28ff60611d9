package dev.varve.query.rows;

import dev.varve.query.budget.Budget;
import dev.varve.query.value.Entity;
import dev.varve.query.value.Ordering;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether any entity id comes twice, in bounded memory. A family's ids are adjacent and
 * mostly come together, so it sorts words of 64 bits, with one bit for each id.
 */
public final class SeenIds implements AutoCloseable {
  private static final int PLACE = 0;
  private static final int BITS = 1;
  private static final int IDS_IN_A_WORD_LOG = 6;

  private final Sorter words;
  private long place;
  private long bits;
  private boolean repeated;

  public SeenIds(Budget budget) {
    this.words = new Sorter(budget, (a, b) -> Ordering.compare(a[PLACE], b[PLACE]), this::join);
  }

  /** Anything but an entity or a long counts as a repeat. */
  public void add(@Nullable Object value) {
    if (value instanceof Entity entity) {
      add(entity.id());
    } else if (value instanceof Long number) {
      add(number.longValue());
    } else {
      repeated = true;
    }
  }

  private void add(long id) {
    if (id >> IDS_IN_A_WORD_LOG != place) {
      endWord();
      place = id >> IDS_IN_A_WORD_LOG;
    }
    long bit = 1L << (id & (Long.SIZE - 1));
    repeated |= (bits & bit) != 0;
    bits |= bit;
  }

  /** Tells whether a repeat has been noticed so far. Once this is sealed, none has been missed. */
  public boolean sawRepeat() {
    return repeated;
  }

  public void seal() {
    endWord();
    words.seal();
  }

  /** Tells whether an id is in two of some sealed sets, which can only be closed afterwards. */
  public static boolean overlap(List<SeenIds> sets, Budget budget) {
    if (Sorter.followOneAnother(sets.stream().map(set -> set.words).toList())) {
      return false;
    }
    try (SeenIds all = new SeenIds(budget)) {
      sets.forEach(set -> all.words.absorb(set.words));
      all.words.finish().forEach(unused -> budget.tick());
      return all.repeated;
    }
  }

  @Override
  public void close() {
    words.close();
  }

  private void endWord() {
    if (bits != 0) {
      words.add(new Object[] {place, bits});
      bits = 0;
    }
  }

  private void join(@Nullable Object[] word, @Nullable Object[] same) {
    long own = (Long) Objects.requireNonNull(word[BITS]);
    long more = (Long) Objects.requireNonNull(same[BITS]);
    repeated |= (own & more) != 0;
    word[BITS] = own | more;
  }
}
