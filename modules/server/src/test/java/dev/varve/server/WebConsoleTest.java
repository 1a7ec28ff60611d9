package dev.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.server.http.ServerConfig;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WebConsoleTest {
  @Test
  void everyFileIsServedWithoutATokenAndUnderThePolicy(@TempDir Path dir) throws Exception {
    try (TestServer http = new TestServer(dir, null, ServerConfig.defaults());
        HttpClient client = HttpClient.newHttpClient();
        Stream<Path> files = Files.list(Path.of("src/main/console"))) {
      for (Path file : files.toList()) {
        String path = file.endsWith("index.html") ? "/" : "/console/" + file.getFileName();
        URI uri = URI.create("http://127.0.0.1:" + http.server.port() + path);
        HttpResponse<String> reply =
            client.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
        assertThat(reply.body()).as(path).isEqualTo(Files.readString(file));
        assertThat(reply.headers().firstValue("Content-Security-Policy").orElseThrow())
            .startsWith("default-src 'none';")
            .doesNotContain("unsafe");
      }
      assertThat(http.get("/console/missing.js").outcome()).isEqualTo("404 invalid");
    }
  }
}
