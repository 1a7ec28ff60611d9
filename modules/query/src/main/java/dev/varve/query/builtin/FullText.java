package dev.varve.query.builtin;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.varve.index.text.TextSearch;
import dev.varve.model.Coercion;
import dev.varve.model.ValueType;
import dev.varve.query.ast.Builtin;
import org.jspecify.annotations.Nullable;

/**
 * The test of a text against a search. A {@code fulltext} clause is parsed into a data pattern and
 * this predicate, so it finds just what its source shows, with or without an index.
 */
public final class FullText {
  public static final String NAME = "fulltext?";

  public static final Builtin MATCHES =
      new Builtin(
          NAME,
          2,
          2,
          false,
          args -> args.value(0) instanceof String text && search(args.value(1)).matches(text));

  private static final Cache<String, TextSearch> PARSED =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(256).build();

  private FullText() {}

  /** Reads a search, or throws invalid. */
  public static TextSearch search(@Nullable Object typed) {
    return PARSED.get((String) Coercion.to(ValueType.STRING, typed), TextSearch::parse);
  }
}
