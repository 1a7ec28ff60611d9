package dev.varve.bench.wide;

import dev.varve.api.Export;
import dev.varve.bench.LocalCluster;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.server.format.Format;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One way of calling a database. A call has the name and the fields that it has over HTTP. */
interface Way {
  /** Returns the whole answer, in this way's own form. An export comes as an {@link Export}. */
  @Nullable Object call(String name, Map<String, Object> fields) throws IOException;

  /** Calls a peer over HTTP, with the JDK's client. */
  record Http(String url, String token) implements Way {
    private static final HttpClient CLIENT =
        HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    @Override
    public Object call(String name, Map<String, Object> fields) throws IOException {
      return Way.pages(name, fields, page -> send(name, page));
    }

    private byte[] send(String name, Map<String, Object> fields) throws IOException {
      String query =
          name.equals("log") ? "?from=" + fields.get("from") + "&to=" + fields.get("to") : "";
      HttpRequest.Builder request =
          HttpRequest.newBuilder(URI.create(url + "/v1/" + name + query))
              .header("Authorization", "Bearer " + token);
      if (query.isEmpty()) {
        request.POST(HttpRequest.BodyPublishers.ofString(json(fields)));
      }
      HttpResponse<byte[]> reply;
      try {
        reply = CLIENT.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
      } catch (InterruptedException e) {
        throw new IOException(e);
      }
      if (reply.statusCode() != HttpURLConnection.HTTP_OK) {
        boolean conflict = reply.statusCode() == HttpURLConnection.HTTP_CONFLICT;
        throw new VarveException(
            conflict ? ErrorCode.CONFLICT : ErrorCode.UNAVAILABLE,
            new String(reply.body(), StandardCharsets.UTF_8));
      }
      return reply.body();
    }
  }

  /** Runs the {@code varve} command, with the request in a file where it takes one. */
  record Command(LocalCluster cluster, Path file) implements Way {
    @Override
    public Object call(String name, Map<String, Object> fields) throws IOException {
      if (name.equals("log")) {
        return Format.JSON.read(run(name, fields));
      }
      return Way.pages(name, fields, page -> run(name, page));
    }

    private byte[] run(String name, Map<String, Object> fields) throws IOException {
      List<String> words = new ArrayList<>();
      fields.forEach((field, value) -> {
        switch (name + " " + field) {
          case "datoms index" -> words.addFirst(value.toString());
          case "datoms components" -> ((List<?>) value).forEach(one -> words.add(json(one)));
          case "datoms start", "datoms end" -> Collections.addAll(words, "--" + field, json(value));
          case "export entity" -> words.add(json(value));
          case "export transactions" ->
              Collections.addAll(words, "--transaction", json(value).replaceAll("[\\[\\]]", ""));
          default -> {}
        }
      });
      if (words.isEmpty()) {
        Files.writeString(
            file,
            json(
                name.equals("transact")
                    ? List.of(Objects.requireNonNull(fields.get("data")))
                    : fields));
        words.add(file.toString());
      }
      if (name.equals("log")) {
        words.add("--all");
      }
      return cluster.varve(name, words.toArray(String[]::new)).getBytes(StandardCharsets.UTF_8);
    }
  }

  /** Fetches one page. */
  interface Pager {
    byte[] fetch(Map<String, Object> fields) throws IOException;
  }

  private static String json(Object data) {
    ByteArrayOutputStream json = new ByteArrayOutputStream();
    Format.JSON.write(data, json);
    return json.toString(StandardCharsets.UTF_8).strip();
  }

  private static Object pages(String name, Map<String, Object> fields, Pager pager)
      throws IOException {
    if (name.equals("export")) {
      return Export.fromJson(pager.fetch(fields));
    }
    List<Object> replies = new ArrayList<>();
    Map<String, Object> page = new HashMap<>(fields);
    while (true) {
      replies.addAll(Format.JSON.read(pager.fetch(page)));
      Object next = ((Map<?, ?>) replies.getLast()).get("next");
      if (next == null) {
        return replies;
      }
      page.put(name.equals("log") ? "from" : "cursor", next);
    }
  }
}
