package dev.varve.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.cli.directory.ClusterDir;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.ClusterFile;
import dev.varve.runtime.Role;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Fails the commands that print a peer's answer at every byte of the replies, and of their own
 * output. Each exits with 1, having printed no more than the start of the answer, or prints it
 * once.
 */
class EveryStepTest {
  private static final String FIRST_PAGE = "{\"t\":9,\"next\":7,\"db\":\"d\"}\n";
  private static final String LAST_PAGE = "{\"t\":9,\"result\":[12]}\n";
  private static final List<String> LINES =
      List.of("{\"row\":1}\n{\"ro", "w\":2}\n{\"end\":true}\n");
  private static final List<String> CSV = List.of("\"n\"\r\n1\r\n", "23\r\n");

  /** The replies are to the first page and to the next. */
  record Case(String command, String printed, List<String> replies) {
    @Override
    public String toString() {
      return command;
    }
  }

  @TempDir Path home;

  private final UUID database = UUID.randomUUID();
  private final PrintStream out = System.out;
  private final PrintStream err = System.err;
  private final AtomicInteger bytesUntilCut = new AtomicInteger(-1);
  private volatile List<String> replies = List.of();
  private ServerSocket peer;

  static Stream<Case> cases() {
    List<String> pages = List.of(whole(FIRST_PAGE), whole(LAST_PAGE));
    return Stream.concat(
        Stream.of("pull 1", "history 1", "diff 1", "query q")
            .map(command -> new Case(command, LAST_PAGE, List.of(whole(LAST_PAGE)))),
        Stream.of(
            new Case("query q --all", FIRST_PAGE + LAST_PAGE, pages),
            new Case("log --all", FIRST_PAGE + LAST_PAGE, pages),
            new Case("query q --stream", String.join("", LINES), List.of(chunked(LINES))),
            new Case("datoms eavt", String.join("", LINES), List.of(chunked(LINES))),
            new Case("query q --csv", String.join("", CSV), List.of(chunked(CSV)))));
  }

  @BeforeEach
  void start() throws IOException {
    peer = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    Address http = new Address("127.0.0.1", peer.getLocalPort());
    ClusterDir dir = new ClusterDir(home);
    List<Cluster.Node> nodes =
        List.of(new Cluster.Node("peer-1", Role.PEER, http, http, false, false));
    ClusterFile.write(dir.clusterFile(), new Cluster(database, nodes));
    dir.newAuthority(nodes);
    Files.writeString(dir.adminToken(), "varve_test");
    Thread.ofPlatform().daemon().start(this::serve);
    System.setErr(new PrintStream(OutputStream.nullOutputStream()));
  }

  @AfterEach
  void stop() throws IOException {
    System.setOut(out);
    System.setErr(err);
    peer.close();
  }

  @ParameterizedTest
  @MethodSource("cases")
  void aReplyThatBreaksOffIsNeverTakenForTheAnswer(Case each) {
    int length = String.join("", each.replies()).length();
    for (int cut = 0; cut <= length; cut++) {
      bytesUntilCut.set(cut);
      ByteArrayOutputStream printed = new ByteArrayOutputStream();
      int status = run(each, printed);

      assertThat(status).as("cut at %d", cut).isBetween(0, cut == length ? 0 : 1);
      assertThat(printed.toString(UTF_8))
          .as("cut at %d", cut)
          .isEqualTo(
              each.printed()
                  .substring(
                      0,
                      status == 0
                          ? each.printed().length()
                          : Math.min(printed.size(), each.printed().length())));
    }
  }

  @ParameterizedTest
  @MethodSource("cases")
  void outputThatIsLostIsAFailure(Case each) {
    for (int room = 0; room <= each.printed().length(); room++) {
      AtomicInteger left = new AtomicInteger(room);
      OutputStream disk =
          new OutputStream() {
            @Override
            public void write(int b) throws IOException {
              if (left.getAndDecrement() == 0) {
                throw new IOException("no space left");
              }
            }
          };

      assertThat(run(each, disk))
          .as("room for %d", room)
          .isEqualTo(room < each.printed().length() ? 1 : 0);
    }
  }

  private int run(Case each, OutputStream output) {
    replies = each.replies();
    System.setOut(new PrintStream(output, false, UTF_8));
    return Main.run(
        Stream.concat(Stream.of(each.command().split(" ", -1)), Stream.of("--dir", home.toString()))
            .toArray(String[]::new));
  }

  private void serve() {
    Path pem = new ClusterDir(home).credentials("peer-1");
    while (!peer.isClosed()) {
      try (Socket plain = peer.accept();
          Socket call = MockPeer.secureIfAsked(plain, pem)) {
        String request = request(call);
        String reply;
        if (request.contains(" /health ")) {
          reply = whole("{\"name\":\"peer-1\",\"db\":\"%s\"}".formatted(database));
        } else {
          reply = replies.get(request.contains("cursor") || request.contains("from=") ? 1 : 0);
          int left = bytesUntilCut.getAndAdd(-reply.length());
          reply = left >= 0 && left < reply.length() ? reply.substring(0, left) : reply;
        }
        call.getOutputStream().write(reply.getBytes(UTF_8));
      } catch (IOException _) {
        // The command has gone, or the test has ended.
      }
    }
  }

  private static String request(Socket call) throws IOException {
    BufferedReader in = new BufferedReader(new InputStreamReader(call.getInputStream(), UTF_8));
    StringBuilder request = new StringBuilder();
    int length = 0;
    for (String line; (line = in.readLine()) != null && !line.isEmpty(); ) {
      request.append(line);
      if (line.toLowerCase(Locale.ROOT).startsWith("content-length:")) {
        length = Integer.parseInt(line.substring(line.indexOf(':') + 1).strip());
      }
    }
    for (int i = 0; i < length; i++) {
      request.append((char) in.read());
    }
    return request.toString();
  }

  private static String whole(String body) {
    return head("Content-Length: " + body.length()) + body;
  }

  private static String chunked(List<String> parts) {
    StringBuilder reply = new StringBuilder(head("Transfer-Encoding: chunked"));
    parts.forEach(part -> reply.append("%x\r\n%s\r\n".formatted(part.length(), part)));
    return reply + "0\r\n\r\n";
  }

  private static String head(String framing) {
    return "HTTP/1.1 200 OK\r\nConnection: close\r\n" + framing + "\r\n\r\n";
  }
}
