package dev.varve.bench.wide;

import dev.varve.api.Change;
import dev.varve.api.Fact;
import dev.varve.api.Transaction;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The count and sum of the numbered strings in an answer, such as {@code ~0000042}. They are the
 * same whatever form the answer takes, and a range of them is known by arithmetic.
 */
record Marks(long count, long sum) {
  static String text(int number) {
    return "~" + Integer.toString(100_000_000 + number).substring(1);
  }

  /** Returns the marks from one number up to but not including another. */
  static Marks of(long from, long to) {
    return new Marks(to - from, (from + to - 1) * (to - from) / 2);
  }

  static Marks in(@Nullable Object answer) {
    LongSummaryStatistics found = new LongSummaryStatistics();
    gather(answer, found);
    return new Marks(found.getCount(), found.getSum());
  }

  Marks plus(Marks other) {
    return new Marks(count + other.count, sum + other.sum);
  }

  private static void gather(@Nullable Object data, LongSummaryStatistics found) {
    switch (data) {
      case String text when text.startsWith("~") ->
          found.accept(Long.parseLong(text, 1, text.length(), 10));
      case Map<?, ?> map -> map.forEach((_, value) -> gather(value, found));
      case Iterable<?> items -> items.forEach(item -> gather(item, found));
      case Fact fact -> gather(fact.v(), found);
      case Change change -> gather(change.fact(), found);
      case Transaction transaction -> gather(transaction.facts(), found);
      case null, default -> {}
    }
  }
}
