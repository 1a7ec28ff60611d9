package dev.varve.cli;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/** An OpenID Connect provider on loopback, whose people are all writers. */
final class SignInServer implements AutoCloseable {
  private final RSAKey key = new RSAKeyGenerator(2048).generate();
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final String issuer = "http://127.0.0.1:" + server.getAddress().getPort();

  SignInServer() throws IOException, JOSEException {
    // One document serves as both its settings and its keys.
    byte[] published =
        JSONObjectUtils.toJSONString(
                Map.of(
                    "issuer",
                    issuer,
                    "jwks_uri",
                    issuer + "/",
                    "keys",
                    List.of(key.toPublicJWK().toJSONObject())))
            .getBytes(StandardCharsets.UTF_8);
    server.createContext(
        "/",
        call -> {
          try (call) {
            call.sendResponseHeaders(200, published.length);
            call.getResponseBody().write(published);
          }
        });
    server.start();
  }

  /** Returns those of {@code varve provider set}. */
  String[] options() {
    return new String[] {"--issuer=" + issuer, "--audience=varve", "--write=staff"};
  }

  String signIn(String subject) throws JOSEException {
    long now = Instant.now().getEpochSecond();
    Map<String, Object> claims =
        Map.of(
            "iss",
            issuer,
            "aud",
            "varve",
            "sub",
            subject,
            "groups",
            "staff",
            "iat",
            now,
            "exp",
            now + 86_400);
    JWSObject token = new JWSObject(new JWSHeader(JWSAlgorithm.RS256), new Payload(claims));
    token.sign(new RSASSASigner(key));
    return token.serialize();
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
