package dev.varve.db.pull;

import dev.varve.model.Coercion;
import dev.varve.model.ErrorCode;
import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import dev.varve.model.ValueSet;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A parsed pull pattern. Immutable, and independent of any database, so it can be kept and shared.
 *
 * <pre>
 * pattern    = [ spec+ ]
 * spec       = * | attribute | { attribute (pattern | recursion) ... }
 * attribute  = name | [ name option* ] | (limit name n) | (default name value)
 * option     = :as key | :default value | :limit (n | nil) | :offset n | :xform function
 * recursion  = n | ...
 * function   = str | keyword | symbol | name | namespace
 * </pre>
 *
 * <p>A name such as {@code :claim/_notes} follows refs backwards. JSON writes keywords and symbols
 * as strings, and writes a map key that has options as EDN text: {@code "[:claim/notes :limit 5]"}.
 */
public final class PullPattern {
  public static final Keyword ID = new Keyword("db/id");

  private static final Set<String> OPTIONS = Set.of("as", "default", "limit", "offset", "xform");

  final boolean wildcard;
  final List<Selection> selections;

  /** Its names as they were resolved against the last few schemas. A race only loses one. */
  final PullPlan.@Nullable Resolved[] resolved = new PullPlan.Resolved[PullPlan.KEPT];

  /**
   * One attribute of a pattern.
   *
   * @param recursion how often the enclosing pattern is applied again through it
   */
  record Selection(
      Place place, Keyword name, Options options, @Nullable PullPattern pattern, int recursion) {
    boolean isFollowed() {
      return pattern != null || recursion > 0;
    }

    /** JSON has only one kind of fraction, so a default takes the kind that its attribute has. */
    Selection forValuesOf(ValueType type) {
      if (!(options.fallback() instanceof BigDecimal number)
          || (type != ValueType.DOUBLE && type != ValueType.FLOAT)) {
        return this;
      }
      Options typed =
          new Options(
              options.key(),
              options.offset(),
              options.limit(),
              Coercion.to(type, number),
              options.transform());
      return new Selection(place, name, typed, pattern, recursion);
    }
  }

  record Options(
      Keyword key,
      int offset,
      int limit,
      @Nullable Object fallback,
      @Nullable Transform transform) {
    /** Those of what a wildcard reads, whose key is not used. */
    static final Options NONE = new Options(ID, 0, Integer.MAX_VALUE, null, null);

    /** Tells whether {@link #complete} returns whatever it is given. */
    boolean keepsValue() {
      return fallback == null && transform == null;
    }

    /** As in Datomic, a default is not transformed, and stands in for what a transform drops. */
    @Nullable Object complete(@Nullable Object value) {
      Object transformed = transform == null ? value : transform.apply(value);
      return transformed == null ? fallback : transformed;
    }
  }

  /** The pure functions that {@code :xform} may name. */
  enum Transform {
    STR,
    KEYWORD,
    SYMBOL,
    NAME,
    NAMESPACE;

    @Nullable Object apply(@Nullable Object value) {
      String text =
          switch (value) {
            case Keyword keyword -> keyword.text();
            case Symbol symbol -> symbol.text();
            case String string -> string;
            case null, default -> null;
          };
      int slash = text == null || value instanceof String ? -1 : text.indexOf('/');
      if (this == STR) {
        return value == null
            ? ""
            : value instanceof Map || value instanceof List ? Edn.print(value) : value.toString();
      }
      return text == null
          ? null
          : switch (this) {
            case KEYWORD -> new Keyword(text);
            case SYMBOL -> new Symbol(text);
            case NAMESPACE -> slash < 0 ? null : text.substring(0, slash);
            default -> text.substring(slash + 1);
          };
    }
  }

  private PullPattern(boolean wildcard, List<Selection> selections) {
    this.wildcard = wildcard;
    this.selections = selections;
  }

  /**
   * Parses a pattern given as lists and maps, or as EDN text.
   *
   * @throws VarveException invalid, naming the place, or too large
   */
  public static PullPattern parse(Object data) {
    return switch (data) {
      case PullPattern parsed -> parsed;
      default -> {
        Place start = Place.start();
        yield pattern(data instanceof String text ? start.read(text) : data, start, 0);
      }
    };
  }

  private static PullPattern pattern(@Nullable Object data, Place place, int depth) {
    if (!(data instanceof List<?> specs) || specs.isEmpty()) {
      throw invalid(place, data, "is not a pattern, which is a list of one or more attributes");
    }
    if (depth > Pull.MAX_DEPTH) {
      throw new VarveException(
          ErrorCode.TOO_LARGE, "a pattern is nested more than " + Pull.MAX_DEPTH + " deep");
    }
    boolean wildcard = false;
    Map<Keyword, Selection> byKey = new LinkedHashMap<>();
    int index = 0;
    for (Object spec : specs) {
      Place here = place.inside(index++);
      if (spec instanceof Map<?, ?> joins) {
        joins.entrySet().stream()
            .map(join -> join(join.getKey(), join.getValue(), here, depth))
            .sorted(Comparator.comparing(selection -> selection.options().key()))
            .forEachOrdered(
                selection -> byKey.merge(selection.options().key(), selection, PullPattern::later));
      } else if ("*".equals(word(spec))) {
        wildcard = true;
      } else {
        Selection selection = attribute(spec, here);
        byKey.merge(selection.options().key(), selection, PullPattern::later);
      }
    }
    return new PullPattern(wildcard, List.copyOf(byKey.values()));
  }

  /**
   * Chooses between two selections with one key. A bare attribute gives way to one that is
   * followed.
   */
  private static Selection later(Selection old, Selection next) {
    if (!old.name().equals(next.name())) {
      throw invalid(
          next.place(),
          next.options().key(),
          "is the key of both " + old.name() + " and " + next.name());
    }
    return old.isFollowed() && !next.isFollowed() ? old : next;
  }

  private static Selection join(
      @Nullable Object key, @Nullable Object target, Place place, int depth) {
    boolean edn = key instanceof String text && (text.startsWith("[") || text.startsWith("("));
    Selection via = attribute(edn ? place.read(String.valueOf(key)) : key, place);
    Place here = place.inside(via.name());
    if (via.name().equals(ID)) {
      throw invalid(here, ID, "is not a ref, so it takes no pattern");
    }
    if ("...".equals(word(target)) || target instanceof Number) {
      int recursion = target instanceof Number ? count(target, 1, here) : Integer.MAX_VALUE;
      return new Selection(here, via.name(), via.options(), null, recursion);
    }
    return new Selection(here, via.name(), via.options(), pattern(target, here, depth + 1), 0);
  }

  private static Selection attribute(@Nullable Object spec, Place place) {
    List<?> form =
        spec instanceof List<?> list && !list.isEmpty()
            ? modern(list)
            : Collections.singletonList(spec);
    Keyword name = keyword(form.get(0), place);
    if (form.size() % 2 == 0) {
      throw invalid(place, spec, "has an option without a value");
    }
    Keyword key = name;
    int offset = 0;
    int limit = Integer.MAX_VALUE;
    Object fallback = null;
    Transform transform = null;
    for (int i = 1; i < form.size(); i += 2) {
      Object value = form.get(i + 1);
      switch (word(form.get(i))) {
        case "as" ->
            key =
                value instanceof String || value instanceof Symbol
                    ? new Keyword(word(value))
                    : keyword(value, place);
        case "default" -> fallback = frozen(value, 0);
        case "limit" -> limit = value == null ? Integer.MAX_VALUE : count(value, 1, place);
        case "offset" -> offset = count(value, 0, place);
        case "xform" -> transform = transform(value, place);
        default ->
            throw invalid(
                place, form.get(i), "is not an option: use as, default, limit, offset or xform");
      }
    }
    return new Selection(
        place, name, new Options(key, offset, limit, fallback, transform), null, 0);
  }

  /** Copies a default so that it cannot be changed, since every result shares it. */
  private static @Nullable Object frozen(@Nullable Object data, int depth) {
    if (depth > Pull.MAX_DEPTH) {
      throw new VarveException(
          ErrorCode.TOO_LARGE, "a default is nested more than " + Pull.MAX_DEPTH + " deep");
    }
    if (data instanceof Map<?, ?> map) {
      Map<@Nullable Object, @Nullable Object> copy = new LinkedHashMap<>();
      map.forEach((key, value) -> copy.put(frozen(key, depth + 1), frozen(value, depth + 1)));
      return Collections.<@Nullable Object, @Nullable Object>unmodifiableMap(copy);
    }
    if (data instanceof Collection<?> items) {
      List<@Nullable Object> copy =
          items.stream().<@Nullable Object>map(item -> frozen(item, depth + 1)).toList();
      return items instanceof Set ? new ValueSet(copy) : copy;
    }
    return data;
  }

  /** Rewrites {@code (limit name n)} and {@code (default name value)} as a name and an option. */
  private static List<?> modern(List<?> form) {
    String head = word(form.get(0));
    boolean legacy =
        form.size() == 3
            && (head.equals("limit") || head.equals("default"))
            && !OPTIONS.contains(word(form.get(1)));
    return legacy ? Arrays.<@Nullable Object>asList(form.get(1), head, form.get(2)) : form;
  }

  private static Transform transform(@Nullable Object name, Place place) {
    for (Transform transform : Transform.values()) {
      if (transform
          .name()
          .toLowerCase(Locale.ROOT)
          .equals(word(name).replace("clojure.core/", ""))) {
        return transform;
      }
    }
    throw invalid(place, name, "is not one of str, keyword, symbol, name and namespace");
  }

  private static Keyword keyword(@Nullable Object name, Place place) {
    try {
      return (Keyword) Coercion.to(ValueType.KEYWORD, name);
    } catch (VarveException e) {
      throw new VarveException(
          ErrorCode.INVALID, place + ": " + Coercion.describe(name) + " is not a name", e);
    }
  }

  private static int count(@Nullable Object value, int least, Place place) {
    if ((value instanceof Long || value instanceof Integer)
        && ((Number) value).longValue() >= least) {
      return Math.clamp(((Number) value).longValue(), least, Integer.MAX_VALUE);
    }
    throw invalid(place, value, "is not a whole number of at least " + least);
  }

  /** Returns the text of a keyword, symbol or string without a colon, or the empty string. */
  private static String word(@Nullable Object value) {
    return switch (value) {
      case Keyword keyword -> keyword.text();
      case Symbol symbol -> symbol.text();
      case String text -> text.startsWith(":") ? text.substring(1) : text;
      case null, default -> "";
    };
  }

  private static VarveException invalid(Place place, @Nullable Object found, String problem) {
    return VarveException.invalid(place + ": " + Coercion.describe(found) + " " + problem);
  }
}
