package dev.varve.query.ast;

import dev.varve.model.ErrorCode;
import dev.varve.model.Symbol;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Recognises the small words of a query. */
public final class Syntax {
  public static final Symbol DEFAULT_SOURCE = new Symbol("$");

  private Syntax() {}

  public static boolean isVariable(@Nullable Object form) {
    return form instanceof Symbol symbol && symbol.text().startsWith("?");
  }

  public static boolean isSource(@Nullable Object form) {
    return form instanceof Symbol symbol && symbol.text().startsWith("$");
  }

  public static boolean is(@Nullable Object form, String symbol) {
    return form instanceof Symbol(String text) && text.equals(symbol);
  }

  /** Reads EDN text, and takes anything else to be data already. */
  public static @Nullable Object read(Object textOrData) {
    return textOrData instanceof String text ? Edn.parse(text) : textOrData;
  }

  public static VarveException bad(@Nullable Object form, String cause) {
    return VarveException.invalid(Edn.print(form) + ": " + cause);
  }

  /** Runs a step, and puts a place before the message of any invalid error. */
  public static <T extends @Nullable Object> T at(String place, Supplier<T> step) {
    try {
      return step.get();
    } catch (VarveException e) {
      throw placed(place, e);
    }
  }

  public static VarveException placed(String place, VarveException e) {
    return e.code() == ErrorCode.INVALID
        ? new VarveException(ErrorCode.INVALID, place + ": " + e.getMessage(), e)
        : e;
  }
}
