package dev.varve.server.http;

import dev.varve.server.auth.Access;
import dev.varve.server.route.Request;
import dev.varve.server.route.Route;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Serves the console's files, from {@code src/main/console}. They hold no data, so they need no
 * token: the page asks for one, and makes the same calls as any other client.
 */
public final class WebConsole {
  /** Only these files run, they reach only this peer, and no string can become markup. */
  static final Map<String, String> HEADERS =
      Map.of(
          "Content-Security-Policy",
          "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
              + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
              + " require-trusted-types-for 'script'; trusted-types 'none'",
          "X-Content-Type-Options",
          "nosniff",
          // With no-referrer, a page cannot tell whether Back leads to the console.
          "Referrer-Policy",
          "same-origin",
          "Cache-Control",
          "no-cache");

  private static final String FOLDER = "console/";
  private static final List<String> FILES =
      List.of(
          "api.js",
          "caller.js",
          "cluster.js",
          "compare.js",
          "conditions.js",
          "console.css",
          "csv.js",
          "dom.js",
          "editor.js",
          "edn.js",
          "entity.js",
          "find.js",
          "holders.js",
          "icon.svg",
          "list.js",
          "main.js",
          "matches.js",
          "moments.js",
          "parents.js",
          "place.js",
          "plot.js",
          "providers.js",
          "query.js",
          "reads.js",
          "record.js",
          "referrers.js",
          "rows.js",
          "shape.js",
          "sign-in.js",
          "spellings.js",
          "sql.js",
          "suggestions.js",
          "timeline.js",
          "token.js",
          "values.js");
  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

  private WebConsole() {}

  public static List<Route> routes() {
    return Stream.concat(
            Stream.of(route("/", "index.html")),
            FILES.stream().map(file -> route("/" + FOLDER + file, file)))
        .toList();
  }

  /** Returns the one call that is the console's own. Programs use the SQL port. */
  public static Route sql(Function<Request, Object> handler) {
    List<String> fields = List.of("sql", "asOf", "db", "timeZone", "limit", "timeoutMs");
    return new Route("POST", "/" + FOLDER + "sql", Route.Kind.READ, Access.READ, fields, handler);
  }

  public static boolean isNotPart(String path) {
    return !path.equals("/") && !path.startsWith("/" + FOLDER);
  }

  private static Route route(String path, String file) {
    String type = TYPES.get(file.substring(file.lastIndexOf('.') + 1)) + "; charset=utf-8";
    return Route.plain(path, null, () -> new Route.Document(type, read(file)));
  }

  static byte[] read(String file) {
    try (InputStream in =
        WebConsole.class.getResourceAsStream("/dev/varve/server/" + FOLDER + file)) {
      return Objects.requireNonNull(in, file).readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
