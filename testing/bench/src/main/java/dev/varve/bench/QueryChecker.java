package dev.varve.bench;

import dev.varve.api.Basis;
import dev.varve.oracle.Dice;
import dev.varve.oracle.load.Claim;
import dev.varve.oracle.load.ClaimsSchema;
import dev.varve.oracle.load.Reports;
import dev.varve.oracle.load.StandardLoad;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks the answers to each {@link Question}. Every row shows its claim's version, which is
 * checked as for a whole claim. Which claims a list holds is a calculation for the imported past,
 * and after that a matter for the {@link Audit}. Thread-safe.
 */
final class QueryChecker {
  private static final int PULLED_ATTRIBUTES = 3;

  private final StandardLoad load;
  private final Checker checker;
  private final Consumer<Evidence.Listing> evidence;

  QueryChecker(StandardLoad load, Checker checker, Consumer<Evidence.Listing> evidence) {
    this.load = load;
    this.checker = checker;
    this.evidence = evidence;
  }

  void check(Question question, Claim claim, Basis asked, Target.Found answer) {
    if (question == Question.TOTALS) {
      checkTotals(claim, asked, answer);
      return;
    }
    List<String> numbers = new ArrayList<>();
    for (Object row : answer.rows()) {
      Claim listed = Claim.parse((String) cell(row, 0));
      Map<?, ?> pulled = (Map<?, ?>) cell(row, 1);
      int version = checker.possible(listed, Comparison.get(pulled, ClaimsSchema.VERSION));
      checker.checkBasis(listed, version, asked, answer.t());
      // Retelling a story costs more than the query, so one row in each list has its values
      // checked.
      if (numbers.size() == answer.t() % answer.rows().size() && checker.retells()) {
        checkValues(listed, version, pulled);
      }
      numbers.add(listed.number());
    }
    Evidence.Listing listing =
        new Evidence.Listing(
            question, question.person(load.people(), claim), answer.t(), digest(numbers));
    if (answer.t() > load.past().lastT()) {
      evidence.accept(listing);
    } else {
      check(load.reports(), listing, load.reports().after(load.past().ticksAt(answer.t())));
    }
  }

  /** Checks that a list held the right claims, in order. */
  static void check(Reports reports, Evidence.Listing listing, Reports.Versions versions) {
    List<String> expected =
        listing.question() == Question.WORKLIST
            ? reports.worklist(listing.person(), versions)
            : reports.claimsOf(listing.person(), versions);
    if (digest(expected) != listing.digest()) {
      throw new WrongAnswer("%s is not %s", listing, expected);
    }
  }

  private void checkValues(Claim claim, int version, Map<?, ?> pulled) {
    Map<String, Object> expected = load.stories().view(claim, version);
    expected.keySet().removeIf(attribute -> Comparison.get(pulled, attribute) == null);
    if (expected.size() != PULLED_ATTRIBUTES || Comparison.difference(expected, pulled) != null) {
      throw new WrongAnswer(
          "%s at version %d is listed as %s, not %s", claim, version, pulled, expected);
    }
  }

  private void checkTotals(Claim claim, Basis asked, Target.Found answer) {
    int version =
        answer.rows().isEmpty() ? 0 : checker.possible(claim, cell(answer.rows().getFirst(), 1));
    checker.checkBasis(claim, version, asked, answer.t());
    if (!checker.retells()) {
      return;
    }
    List<String> expected = new ArrayList<>();
    load.reports()
        .totals(claim, version)
        .forEach((kind, sum) -> expected.add(List.of(kind, version, sum).toString()));
    if (!expected.equals(answer.rows().stream().map(String::valueOf).toList())) {
      throw new WrongAnswer(
          "the totals of %s at t = %d are %s, not %s", claim, answer.t(), answer.rows(), expected);
    }
  }

  private static Object cell(@Nullable Object row, int column) {
    return Objects.requireNonNull(((List<?>) Objects.requireNonNull(row)).get(column));
  }

  private static long digest(List<String> numbers) {
    long digest = 0;
    for (String number : numbers) {
      Claim claim = Claim.parse(number);
      digest = new Dice(digest, claim.rank(), claim.generation()).bits();
    }
    return digest;
  }
}
