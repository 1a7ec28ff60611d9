package dev.varve.sql.engine;

import static dev.varve.sql.engine.SqlType.INT4;
import static dev.varve.sql.engine.SqlType.TEXT;

import dev.varve.api.Database;
import dev.varve.api.Fact;
import dev.varve.model.Index;
import dev.varve.sql.engine.Lexer.Kind;
import dev.varve.sql.engine.Lexer.Token;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.h2.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * As much of PostgreSQL's catalog as the tested tools read. Its tables are the queries in {@code
 * views.sql}, over the schema at the statement's basis, which everybody may see.
 */
final class Catalog {
  private static final String OWN = "pg_catalog";
  static final Set<String> SCHEMAS = Set.of(OWN, "information_schema");

  /** PostgreSQL's first OID for a user's table. */
  private static final int FIRST_OID = 16_384;

  private static final int DESCRIPTION = 5;

  /** A regular expression of the kind that psql makes of a name with wildcards. */
  private static final Pattern WILDCARDS =
      Pattern.compile("\\^(?:\\(((?:\\w|\\.\\*?+)*+)\\)\\$|(\\w++))");

  private record Rule(List<Token> form, List<Token> meaning) {}

  private static final List<Rule> REWRITES = rules("rewrites.sql");
  private static final Map<String, List<Token>> VIEWS =
      rules("views.sql").stream()
          .collect(
              Collectors.toMap(
                  rule -> rule.form.stream().map(Token::text).collect(Collectors.joining()),
                  Rule::meaning));

  private Catalog() {}

  /** Returns null for a name that means a stored table. */
  static Translator.@Nullable Table table(Translator translator, Syntax.Named named) {
    String name = Objects.requireNonNullElse(named.schema(), OWN) + "." + named.name().text();
    Translator.Table table = table(translator, name);
    if (table == null && named.schema() != null && SCHEMAS.contains(named.schema())) {
      throw SqlException.unsupported("the catalog's table " + name);
    }
    if (table != null && (named.isHistory() || named.asOf() != null)) {
      throw SqlException.unsupported("FOR SYSTEM_TIME on the catalog");
    }
    return table;
  }

  private static Translator.@Nullable Table table(Translator translator, String name) {
    return switch (name) {
      case OWN + ".varve_types" ->
          listed(
              "oid typname sql_name typlen",
              List.of(INT4, TEXT, TEXT, INT4),
              _ ->
                  Arrays.stream(SqlType.values())
                      .map(type ->
                          new Object[] {type.oid(), type.label(), type.sqlName(), type.width()}));
      case OWN + ".varve_columns" ->
          listed(
              "attrelid relname attnum attname atttypid description",
              List.of(INT4, TEXT, INT4, TEXT, INT4, TEXT),
              used ->
                  StoredTable.all(translator.run)
                      .flatMap(table -> columns(translator.run, table, used.get(DESCRIPTION))));
      default ->
          VIEWS.containsKey(name)
              ? translator.table(QueryParser.parse(VIEWS.get(name)), null)
              : null;
    };
  }

  /** A table's OID comes of its first attribute, so that a new table changes no other's. */
  private static Stream<@Nullable Object[]> columns(Run run, StoredTable table, boolean withDocs) {
    return IntStream.range(0, table.columns.size())
        .mapToObj(i -> {
          run.check();
          boolean isAttribute = i > 0 && i <= table.attributes.size();
          return new @Nullable Object[] {
            FIRST_OID + table.attributes.getFirst().id(),
            table.name,
            i + 1,
            table.columns.get(i).name(),
            table.columns.get(i).type().oid(),
            withDocs && isAttribute ? doc(run.context.db(), table.attributes.get(i - 1).id()) : null
          };
        });
  }

  private static @Nullable Object doc(Database db, long attribute) {
    for (Fact doc : db.datoms(Index.EAVT, attribute, "db/doc")) {
      return doc.v();
    }
    return null;
  }

  private static Translator.Table listed(
      String names, List<SqlType> types, Function<BitSet, Stream<@Nullable Object[]>> rows) {
    Source source =
        used ->
            rows.apply(used)
                .map(row ->
                    IntStream.range(0, row.length)
                        .mapToObj(i -> Carrier.pack(types.get(i), row[i]))
                        .toArray(Value[]::new))
                .iterator();
    return new Translator.Table(Translator.columns(List.of(names.split(" ", -1)), types), source);
  }

  /** Applies {@code rewrites.sql} to a statement that names the catalog. */
  static List<Token> rewritten(List<Token> given) {
    if (given.stream()
        .noneMatch(token -> token.kind() == Kind.WORD && token.text().startsWith("pg_"))) {
      return given;
    }
    List<Token> result = new ArrayList<>();
    for (int at = 0; at < given.size(); ) {
      Rule rule = ruleAt(given, at);
      if (rule == null) {
        add(result, given.get(at++));
      } else if (isWhole(rule)) {
        return rule.meaning;
      } else {
        result.addAll(rule.meaning);
        at += rule.form.size();
      }
    }
    return result;
  }

  private static @Nullable Rule ruleAt(List<Token> given, int at) {
    for (Rule rule : REWRITES) {
      int length = rule.form.size() - (isWhole(rule) ? 1 : 0);
      if ((at == 0 || !isWhole(rule))
          && at + length <= given.size()
          && IntStream.range(0, length)
              .allMatch(
                  i -> is(given.get(at + i), rule.form.get(i).kind(), rule.form.get(i).text()))) {
        return rule;
      }
    }
    return null;
  }

  /** Adds a token. If it is a simple regular expression, its match becomes a LIKE. */
  private static void add(List<Token> result, Token token) {
    boolean negated = !result.isEmpty() && is(result.getLast(), Kind.SYMBOL, "!~");
    boolean matches = negated || (!result.isEmpty() && is(result.getLast(), Kind.SYMBOL, "~"));
    Matcher simple = WILDCARDS.matcher(token.text());
    if (matches && token.kind() == Kind.STRING && simple.matches()) {
      String pattern = Objects.requireNonNullElse(simple.group(1), simple.group(2) + ".*");
      String like = pattern.replace("_", "\\_").replace(".*", "%").replace('.', '_');
      result.removeLast();
      result.addAll(Lexer.tokens((negated ? "NOT " : "") + "LIKE '" + like + "'"));
    } else {
      result.add(token);
    }
  }

  private static boolean isWhole(Rule rule) {
    return is(rule.form.getLast(), Kind.WORD, "__");
  }

  private static boolean is(Token token, Kind kind, String text) {
    return token.kind() == kind && token.text().equals(text);
  }

  private static List<Rule> rules(String file) {
    List<Token> all;
    try (InputStream in = Objects.requireNonNull(Catalog.class.getResourceAsStream(file))) {
      all = Lexer.tokens(new String(in.readAllBytes(), StandardCharsets.UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    List<Rule> rules = new ArrayList<>();
    for (int i = 0, start = 0, arrow = 0; i < all.size(); i++) {
      if (is(all.get(i), Kind.SYMBOL, "=>")) {
        arrow = i;
      } else if (is(all.get(i), Kind.SYMBOL, ";")) {
        rules.add(new Rule(all.subList(start, arrow), all.subList(arrow + 1, i)));
        start = i + 1;
      }
    }
    return rules;
  }
}
