package dev.varve.tx;

import dev.varve.model.Attribute;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.TxRequest;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A caller's call of a function, under a {@link Doubt}. A number among its arguments is refused
 * once the function, or one that it calls, takes it for an entity or a transaction.
 */
final class DoubtedCall {
  private final Doubt doubt;
  private final Set<Long> given;
  private final NamedIds ids;

  DoubtedCall(Doubt doubt, Schema schema, List<?> call) {
    Set<Long> numbers = numbersIn(call).collect(Collectors.toSet());
    this.doubt = doubt;
    this.given = numbers;
    this.ids =
        new NamedIds(
            schema,
            doubt.forkT(),
            true,
            e -> {
              if (numbers.contains(e)) {
                doubt.checkNamed(e);
              }
            });
  }

  static Stream<Long> numbersIn(@Nullable Object data) {
    return switch (data) {
      case Number number -> Stream.of(number.longValue());
      case Collection<?> items -> items.stream().flatMap(DoubtedCall::numbersIn);
      case Map<?, ?> map -> Stream.concat(numbersIn(map.keySet()), numbersIn(map.values()));
      case null, default -> Stream.empty();
    };
  }

  /** Takes what a function returned. */
  void checkResult(List<Object> operations) {
    ids.operations(operations);
    transactionEntities(operations);
    TxRequest.of(operations)
        .withEachUnchangedSince(since -> {
          transaction(since);
          return since;
        });
  }

  /** Takes the name and the arguments of a method of {@link dev.varve.db.Db}. */
  void checkRead(String method, @Nullable Object[] arguments) {
    transactionEntities(Arrays.asList(arguments));
    switch (method) {
      case "resolve", "attribute", "facts", "attributesOf", "exists" -> ids.entity(arguments[0]);
      case "coerce", "lookup" -> ids.value(attribute(arguments[0]), arguments[1]);
      case "asOf" -> transaction(arguments[0]);
      case "scan" -> scan(arguments[0]);
      case "history" -> {
        scan(arguments[0]);
        transaction(arguments[1]);
      }
      default -> {}
    }
  }

  private @Nullable Attribute attribute(@Nullable Object named) {
    return named instanceof Integer a ? ids.schema().attribute(a.longValue()) : (Attribute) named;
  }

  private void scan(@Nullable Object read) {
    if (read instanceof Scan scan) {
      if (scan.firstE() == scan.lastE()) {
        ids.entity(scan.firstE());
      }
      if (scan.index() == Index.VAET) {
        ids.entity(scan.soleValue());
      } else {
        ids.value(attribute(scan.a()), scan.soleValue());
      }
    }
  }

  private void transactionEntities(List<?> data) {
    numbersIn(data).filter(Ids::isTransaction).map(Ids::t).forEach(this::transaction);
  }

  private void transaction(@Nullable Object number) {
    if (number instanceof Long t && given.contains(t) && Ids.isPossible(t)) {
      doubt.checkTransaction(t);
    }
  }
}
