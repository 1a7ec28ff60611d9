package dev.varve.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.cli.client.Client;
import dev.varve.cli.client.LinePrinter;
import dev.varve.cli.client.Trust;
import dev.varve.cli.data.QueryCommand;
import dev.varve.cli.directory.ClusterDir;
import dev.varve.model.VarveException;
import dev.varve.runtime.Cluster;
import dev.varve.server.format.Format;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Cuts a reply at every byte, for each way in which the commands print one. */
class CutReplyTest {
  private static final Duration LIMIT = Duration.ofMinutes(1);
  private static final String BODY = "{\"row\":1}\n{\"row\":2}\n{\"end\":true}\n";
  private static final String HEAD = "HTTP/1.1 200 OK\r\nConnection: close\r\n";

  private final UUID database = UUID.randomUUID();
  private volatile String reply = "";

  static Stream<Arguments> cases() {
    List<Named<BiConsumer<Client, PrintStream>>> printers =
        List.of(
            Named.of(
                "whole",
                (client, out) ->
                    out.writeBytes(client.call("/v1/query", Map.of(), Format.JSON, LIMIT).body())),
            Named.of(
                "lines",
                (client, out) ->
                    client.stream(
                        "/v1/query",
                        Map.of(),
                        Format.JSON,
                        LIMIT,
                        new LinePrinter(Format.JSON, out)::print)),
            Named.of(
                "CSV",
                (client, out) ->
                    client.stream(
                        "/v1/query",
                        Map.of(),
                        Format.JSON,
                        LIMIT,
                        in -> QueryCommand.copy(in, out))));
    String chunks =
        BODY.lines()
            .map(line -> "%x\r\n%s\n\r\n".formatted(line.length() + 1, line))
            .collect(Collectors.joining());
    return printers.stream()
        .flatMap(printer ->
            Stream.of(
                Arguments.of(printer, Named.of("of a stated length", sized(BODY))),
                Arguments.of(
                    printer,
                    Named.of(
                        "in chunks",
                        HEAD + "Transfer-Encoding: chunked\r\n\r\n" + chunks + "0\r\n\r\n"))));
  }

  @ParameterizedTest
  @MethodSource("cases")
  void theCommandFailsOrPrintsTheWholeAnswerOnce(
      BiConsumer<Client, PrintStream> command, String whole, @TempDir Path home)
      throws IOException {
    ClusterDir dir = new ClusterDir(home);
    try (MockPeer peer = new MockPeer("peer-1", database, dir.credentials("peer-1"), () -> reply)) {
      Cluster cluster = new Cluster(database, List.of(peer.node()));
      dir.newAuthority(cluster.nodes());
      Files.writeString(dir.adminToken(), "varve_test");
      for (int cut = 0; cut <= whole.length(); cut++) {
        reply = whole.substring(0, cut);
        ByteArrayOutputStream printed = new ByteArrayOutputStream();
        try {
          command.accept(
              new Client(dir, cluster, new Trust(dir)), new PrintStream(printed, true, US_ASCII));
          assertThat(printed.toString(US_ASCII)).as(reply).isEqualTo(BODY);
        } catch (VarveException e) {
          assertThat(cut).as(e.getMessage()).isLessThan(whole.length());
          assertThat(BODY).as(reply).startsWith(printed.toString(US_ASCII));
        }
      }
    }
  }

  private static String sized(String body) {
    return HEAD + "Content-Length: " + body.length() + "\r\n\r\n" + body;
  }
}
