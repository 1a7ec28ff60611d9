package dev.varve.query.ast;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.Symbol;
import dev.varve.query.parse.RuleSet;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A parsed program is shared, so its rules answer alike whoever asks, and in whatever order. */
class RuleTest {
  private static final String STEP = "[?a :desk/above ?m] ".repeat(100);

  @Test
  void rulesThatUseEachOtherCanBeExaminedAtOnce() throws Exception {
    for (int round = 0; round < 100; round++) {
      RuleSet rules =
          new RuleSet(
              "[[(odd ?a ?b) %s (even ?m ?b)] [(even ?a ?b) %s (odd ?m ?b)]]"
                  .formatted(STEP, STEP));
      Phaser start = new Phaser(2);
      List<CompletableFuture<@Nullable String>> answers =
          Stream.of(rule(rules, "odd"), rule(rules, "even"))
              .map(rule ->
                  CompletableFuture.<@Nullable String>supplyAsync(
                      () -> {
                        start.arriveAndAwaitAdvance();
                        return rule.obstacle(new BitSet());
                      },
                      Thread.ofPlatform().daemon()::start))
              .toList();
      for (CompletableFuture<@Nullable String> answer : answers) {
        assertThat(answer.get(30, TimeUnit.SECONDS)).isNull();
      }
    }
  }

  @Test
  void whatWasTakenOnTrustIsForgottenIfItProvesFalse() {
    RuleSet rules =
        new RuleSet(
            "[[(odd ?a ?b) (even ?a ?b)] [(odd ?a ?b) [(inc ?a) ?b]] [(even ?a ?b) (odd ?a ?b)]]");

    assertThat(rule(rules, "odd").obstacle(new BitSet())).contains("needs ?a");
    assertThat(rule(rules, "even").obstacle(new BitSet())).contains("needs ?a");
  }

  private static Rule rule(RuleSet rules, String name) {
    return rules.rule(new Symbol(name), Syntax.DEFAULT_SOURCE, 2);
  }
}
