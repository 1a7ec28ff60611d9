package dev.varve.model.text;

import dev.varve.model.Coercion;
import dev.varve.model.ErrorCode;
import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import dev.varve.model.TempId;
import dev.varve.model.ValueCodec;
import dev.varve.model.ValueSet;
import dev.varve.model.ValueType;
import dev.varve.model.Values;
import dev.varve.model.VarveException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import us.bpsm.edn.EdnException;
import us.bpsm.edn.Tag;
import us.bpsm.edn.parser.Parseable;
import us.bpsm.edn.parser.Scanner;
import us.bpsm.edn.parser.Scanners;
import us.bpsm.edn.parser.Token;

/**
 * Builds data from edn-java's tokens. That library's own parser knows no positions and recurses
 * without bound, through tags and discards as well as brackets.
 */
final class EdnReader {
  private static final Pattern LEADING_ZERO = Pattern.compile("[-+]?0\\d");
  private static final String COMMAS =
      ". EDN takes a comma for a blank, so write numbers without thousands separators";

  /** RFC 3339, of which EDN lets everything after the year be left out. */
  private static final DateTimeFormatter INST =
      new DateTimeFormatterBuilder()
          .appendPattern("uuuu[-MM[-dd['T'HH[:mm[:ss")
          .optionalStart()
          .appendFraction(ChronoField.NANO_OF_SECOND, 1, 9, true)
          .optionalEnd()
          .optionalEnd()
          .optionalEnd()
          .optionalEnd()
          .optionalEnd()
          .optionalEnd()
          .appendPattern("[XXX]")
          .parseDefaulting(ChronoField.MONTH_OF_YEAR, 1)
          .parseDefaulting(ChronoField.DAY_OF_MONTH, 1)
          .parseDefaulting(ChronoField.HOUR_OF_DAY, 0)
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  private static final Set<Object> COLLECTIONS =
      Set.of(
          Token.BEGIN_VECTOR,
          Token.BEGIN_LIST,
          Token.BEGIN_MAP,
          Token.BEGIN_SET,
          Token.DEFAULT_NAMESPACE_FOLLOWS);

  private final class Cursor implements Parseable {
    @Override
    public int read() {
      return ++position > text.length() ? END_OF_INPUT : text.charAt(position - 1);
    }

    @Override
    public void unread(int c) {
      position--;
    }

    @Override
    public void close() {}
  }

  private final Scanner scanner = Scanners.newScanner();
  private final Cursor cursor = new Cursor();
  private final String text;
  private final Runnable eachForm;

  private int position;
  private int tokenStart;

  EdnReader(String text, Runnable eachForm) {
    this.text = text;
    this.eachForm = eachForm;
  }

  Object only() {
    Object form = topLevel(token(0));
    if (token(0) != Token.END_OF_INPUT) {
      throw invalid(tokenStart, "there is more text after the form has ended");
    }
    return form;
  }

  List<Object> all() {
    List<Object> all = new ArrayList<>();
    for (Object token = token(0); token != Token.END_OF_INPUT; token = token(0)) {
      all.add(topLevel(token));
    }
    return all;
  }

  private Object topLevel(Object token) {
    Object form = form(token, 0);
    if (form == null) {
      throw invalid(tokenStart, "nil stands where data belongs");
    }
    return form;
  }

  /** Returns the next token that is not discarded. */
  private Object token(int depth) {
    if (depth > ValueCodec.MAX_DEPTH) {
      throw error(
          ErrorCode.TOO_LARGE, position, "nested more than " + ValueCodec.MAX_DEPTH + " deep");
    }
    while (true) {
      skipBlank();
      tokenStart = position;
      checkNumber();
      if (text.startsWith("#\"", position)) {
        return regex();
      }
      if (text.startsWith(":", position)) {
        return keyword();
      }
      if (text.startsWith("^", position)) {
        return hinted(depth);
      }
      Object token;
      try {
        token = scanner.nextToken(cursor);
      } catch (EdnException | IllegalArgumentException e) {
        throw invalid(tokenStart, String.valueOf(e.getMessage()));
      } catch (AssertionError e) {
        // With assertions on, this is how the scanner refuses some malformed symbols.
        throw invalid(tokenStart, "malformed name");
      }
      if (token != Token.DISCARD) {
        return token;
      }
      form(token(depth + 1), depth + 1);
    }
  }

  /** Drops Clojure's metadata, such as the type hint ^String, and returns the token that has it. */
  private Object hinted(int depth) {
    int start = position++;
    Object hint = form(token(depth + 1), depth + 1);
    Object token = token(depth + 1);
    boolean isHint =
        hint instanceof Symbol
            || hint instanceof Keyword
            || hint instanceof String
            || hint instanceof Map;
    if (!isHint || !(token instanceof us.bpsm.edn.Symbol || COLLECTIONS.contains(token))) {
      throw invalid(
          start, "^ belongs only in a hint before a symbol or a collection, as in ^String ?name");
    }
    return token;
  }

  /** Reads every keyword that can be saved, of which the library knows only some. */
  private Object keyword() {
    while (position < text.length()
        && text.charAt(position) > ' '
        && ",;()[]{}\"\\".indexOf(text.charAt(position)) < 0) {
      position++;
    }
    return at(tokenStart, () -> Keyword.of(text.substring(tokenStart, position)));
  }

  /** Reads Clojure's {@code #"\d+"} as the text between the quotes, backslashes and all. */
  private String regex() {
    for (position += 2;
        position < text.length();
        position += text.charAt(position) == '\\' ? 2 : 1) {
      if (text.charAt(position) == '"') {
        return text.substring(tokenStart + 2, position++);
      }
    }
    throw invalid(tokenStart, "this quote is never closed");
  }

  private void skipBlank() {
    for (boolean comment = false; position < text.length(); position++) {
      char c = text.charAt(position);
      comment = c == ';' || (comment && c != '\n' && c != '\r');
      if (!comment && c > ' ' && c != ',') {
        return;
      }
    }
  }

  /** Reading a number takes time quadratic in its length. */
  private void checkNumber() {
    int end = position;
    while (end < text.length() && "0123456789+-.eE".indexOf(text.charAt(end)) >= 0) {
      end++;
    }
    if (end - position > 2 * Coercion.MAX_DIGITS) {
      throw error(
          ErrorCode.TOO_LARGE,
          position,
          "a number has more than " + Coercion.MAX_DIGITS + " digits");
    }
    if (end > position + 1 && LEADING_ZERO.matcher(text).region(position, end).lookingAt()) {
      throw invalid(position, "a number has no zeros in front" + COMMAS);
    }
  }

  private @Nullable Object form(Object token, int depth) {
    int start = tokenStart;
    eachForm.run();
    return switch (token) {
      case Token.NIL -> null;
      case Token.BEGIN_VECTOR -> items(Token.END_VECTOR, depth);
      case Token.BEGIN_LIST -> new EdnList(items(Token.END_LIST, depth));
      case Token.BEGIN_MAP -> map(null, depth);
      case Token.BEGIN_SET -> {
        List<@Nullable Object> members = items(Token.END_MAP_OR_SET, depth);
        Set<@Nullable Object> seen = new HashSet<>();
        for (Object item : members) {
          if (!seen.add(Values.spelling(item))) {
            throw invalid(start, "the set has " + Coercion.describe(item) + " twice");
          }
        }
        yield new ValueSet(members);
      }
      case Token.DEFAULT_NAMESPACE_FOLLOWS -> {
        if (token(depth) instanceof us.bpsm.edn.Symbol name && token(depth) == Token.BEGIN_MAP) {
          yield map(name.toString(), depth);
        }
        throw invalid(start, "#: is followed by a namespace and a map");
      }
      case Token.END_OF_INPUT -> throw invalid(start, "the text ends where a form belongs");
      case Token unused -> throw invalid(start, "unexpected " + text.charAt(start));
      case Tag tag -> {
        Object body = form(token(depth + 1), depth + 1);
        yield at(start, () -> tagged(tag.toString(), body));
      }

      case us.bpsm.edn.Symbol symbol -> new Symbol(symbol.toString());
      case Character unused -> throw invalid(start, "a character is not a value: write a string");
      case Double number when number.isInfinite() ->
          throw invalid(start, "the number is too large for a double");
      default -> token;
    };
  }

  private List<@Nullable Object> items(Token end, int depth) {
    int start = tokenStart;
    List<@Nullable Object> items = new ArrayList<>();
    for (Object token = token(depth + 1); token != end; token = token(depth + 1)) {
      if (token == Token.END_OF_INPUT) {
        throw invalid(start, "this bracket is never closed");
      }
      items.add(form(token, depth + 1));
    }
    return items;
  }

  private Map<Object, @Nullable Object> map(@Nullable String namespace, int depth) {
    int start = tokenStart;
    List<@Nullable Object> items = items(Token.END_MAP_OR_SET, depth);
    if (items.size() % 2 != 0) {
      throw invalid(start, "the map has a key with no value" + COMMAS);
    }
    Map<Object, @Nullable Object> map = LinkedHashMap.newLinkedHashMap(items.size() / 2);
    for (int i = 0; i < items.size(); i += 2) {
      Object key = items.get(i);
      if (key == null) {
        throw invalid(start, "the map has nil as a key");
      }
      if (namespace != null && key instanceof Keyword keyword) {
        key =
            switch (keyword.namespace()) {
              case "" -> new Keyword(namespace + "/" + keyword.name());
              case "_" -> new Keyword(keyword.name());
              default -> keyword;
            };
      }
      if (map.containsKey(key)) {
        throw invalid(start, "the map has the key " + Coercion.describe(key) + " twice");
      }
      map.put(key, items.get(i + 1));
    }
    return map;
  }

  private static Object tagged(String tag, @Nullable Object body) {
    return switch (tag) {
      case "#inst" -> Coercion.to(ValueType.INSTANT, inst(body));
      case "#date" -> Coercion.to(ValueType.DATE, body);
      case "#uuid" -> Coercion.to(ValueType.UUID, body);
      case "#bytes" -> Coercion.to(ValueType.BYTES, body);
      case "#uri" -> Coercion.to(ValueType.URI, body);
      case "#symbol" -> Coercion.to(ValueType.SYMBOL, body);
      case "#keyword" -> new Keyword((String) Coercion.to(ValueType.STRING, body));
      case "#db/id" -> tempId(body);
      default -> throw VarveException.invalid("unknown tag " + tag);
    };
  }

  private static Instant inst(@Nullable Object body) {
    try {
      String text = (String) Coercion.to(ValueType.STRING, body);
      TemporalAccessor parsed = INST.parse(text);
      if (parsed.isSupported(ChronoField.OFFSET_SECONDS)) {
        return Instant.from(parsed);
      }
      if (text.contains("T")) {
        throw VarveException.invalid(
            Coercion.describe(body)
                + " has no offset: end it with Z for UTC, or one such as +01:00");
      }
      return LocalDateTime.from(parsed).toInstant(ZoneOffset.UTC);
    } catch (DateTimeException e) {
      throw new VarveException(
          ErrorCode.INVALID, Coercion.describe(body) + " is not an RFC 3339 instant", e);
    }
  }

  private static TempId tempId(@Nullable Object body) {
    if (body instanceof List<?> parts && !parts.isEmpty() && parts.get(0) instanceof Keyword part) {
      if (parts.size() == 1) {
        return new TempId(part.text(), 0);
      }
      if (parts.size() == 2 && parts.get(1) instanceof Long number && number < 0) {
        return new TempId(part.text(), number);
      }
    }
    throw VarveException.invalid("#db/id takes [partition] or [partition negative-number]");
  }

  private Object at(int start, Supplier<Object> conversion) {
    try {
      return conversion.get();
    } catch (VarveException e) {
      throw error(e.code(), start, e.getMessage());
    }
  }

  private VarveException invalid(int offset, String problem) {
    return error(ErrorCode.INVALID, offset, problem);
  }

  private VarveException error(ErrorCode code, int offset, String problem) {
    String before = text.substring(0, Math.min(offset, text.length()));
    long line = 1 + before.chars().filter(c -> c == '\n').count();
    int column = before.length() - before.lastIndexOf('\n');
    return new VarveException(code, "EDN at line " + line + ", column " + column + ": " + problem);
  }
}
