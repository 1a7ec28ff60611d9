package dev.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.api.Sender;
import dev.varve.node.Embedded;
import dev.varve.server.auth.Access;
import dev.varve.server.http.ServerConfig;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A request that is held up before it reaches its peer is judged by its attempt alone. */
class LateRequestTest {
  private static final String SWAP =
      "{'key': 'k', 'data': [['db/cas', ':x/y', 'db/doc', 'a', 'b']]}";
  private static final String ANEW = SWAP.replace("{'key'", "{'attempt': 1, 'key'");

  @Test
  void oneWhoseKeyWasRefusedMeanwhileSavesNothingUntilItIsSentAnew(@TempDir Path dir)
      throws IOException {
    try (Connection varve = Embedded.open(dir.resolve("db"));
        TestServer http = new TestServer(dir, varve, ServerConfig.defaults());
        Socket held = new Socket(InetAddress.getLoopbackAddress(), http.server.port())) {
      assertThat(send(held, http, "{'data': [{'db/ident': 'x/y'}]}")).contains(" 200 ");
      assertThat(http.post("transact", SWAP).outcome()).isEqualTo("409 conflict");
      long t = varve.transact("[[:db/add :x/y :db/doc \"a\"]]").t();

      assertThat(send(held, http, SWAP)).contains(" 409 ", "refused-before");
      assertThat(varve.db().t()).isEqualTo(t);
      assertThat(send(held, http, ANEW)).contains(" 200 ");
    }
  }

  @Test
  void aCopyThatComesOnANewConnectionSavesNothing(@TempDir Path dir) throws IOException {
    try (Connection varve = Embedded.open(dir.resolve("db"));
        TestServer http = new TestServer(dir, varve, ServerConfig.defaults())) {
      varve.transact("[{:db/ident :x/y}]");
      assertThat(http.post("transact", SWAP).outcome()).isEqualTo("409 conflict");
      long t = varve.transact("[[:db/add :x/y :db/doc \"a\"]]").t();
      try (Socket fresh = new Socket(InetAddress.getLoopbackAddress(), http.server.port())) {
        assertThat(send(fresh, http, SWAP)).contains(" 409 ", "refused-before");
        assertThat(send(fresh, http, SWAP.replace("'b'", "'c'")))
            .contains(" 409 ", "refused-before");
        assertThat(varve.db().t()).isEqualTo(t);
        assertThat(send(fresh, http, ANEW)).contains(" 200 ");
      }
    }
  }

  @Test
  void aResendWithoutTheRoleGetsNoVerdict(@TempDir Path dir) throws IOException {
    try (Connection varve = Embedded.open(dir.resolve("db"));
        TestServer http = new TestServer(dir, varve, ServerConfig.defaults());
        Socket held = new Socket(InetAddress.getLoopbackAddress(), http.server.port())) {
      varve.transact("[{:db/ident :x/y :db/doc \"a\"}]");
      String reader = "Bearer " + http.addToken("demoted", Access.READ);

      String resend = http.post("transact", SWAP, "Authorization", reader).outcome();
      String first = send(held, http, SWAP).contains(" 200 ") ? "saved" : "refused";

      assertThat(resend + ", then " + first).isEqualTo("401 unauthorized, then saved");
      assertThat(http.post("transact", SWAP, "Authorization", reader).text())
          .contains("unauthorized", "\"role\"", "has the role read");
      String other = "{'key': 'other', 'data': []}";
      assertThat(http.post("transact", other, "Authorization", reader).outcome())
          .isEqualTo("401 unauthorized");
      assertThat(varve.db().t()).isEqualTo(2);
    }
  }

  @Test
  void anAdminsIsOfferedOnceWithItsTokenAndIsNoNewerForThat(@TempDir Path dir) {
    try (Connection varve = Embedded.open(dir.resolve("db"));
        TestServer other = new TestServer(dir.resolve("other"), varve, ServerConfig.defaults())) {
      varve.transact("[{:db/ident :x/y}]");
      Connection slow =
          heldUpFor(
              varve,
              () -> {
                assertThat(other.post("transact", SWAP).outcome()).isEqualTo("409 conflict");
                varve.transact("[[:db/add :x/y :db/doc \"a\"]]");
              });
      try (TestServer http = new TestServer(dir, slow, ServerConfig.defaults())) {
        http.token = http.addToken("operator", Access.ADMIN);
        assertThat(http.post("transact", SWAP).outcome()).isEqualTo("409 conflict");
        assertThat(varve.db().pull("[:db/doc]", ":x/y")).containsValue("a");
      }
    }
  }

  /** Passes a write on only once something has happened. */
  private static Connection heldUpFor(Connection varve, Runnable meanwhile) {
    InvocationHandler handler =
        (_, method, args) -> {
          if (args != null && args[0] instanceof Sender sender) {
            assertThat(sender.adminToken()).isNotNull();
            meanwhile.run();
          }
          return method.invoke(varve, args);
        };
    return (Connection)
        Proxy.newProxyInstance(
            Connection.class.getClassLoader(), new Class<?>[] {Connection.class}, handler);
  }

  /** Returns the reply, whose JSON has no brace in a string. */
  private static String send(Socket socket, TestServer http, String body) throws IOException {
    socket.getOutputStream().write(http.request("transact", body).getBytes(StandardCharsets.UTF_8));
    InputStream in = socket.getInputStream();
    StringBuilder reply = new StringBuilder();
    for (int depth = 0, c; (c = in.read()) >= 0; ) {
      reply.append((char) c);
      depth += c == '{' ? 1 : c == '}' ? -1 : 0;
      if (c == '}' && depth == 0) {
        break;
      }
    }
    return reply.toString();
  }
}
