package dev.varve.server;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSSigner;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** Publishes a key as an OpenID Connect provider does, and signs whatever a test asks for. */
final class TestProvider implements AutoCloseable {
  final String issuer;
  final AtomicInteger calls = new AtomicInteger();
  volatile RSAKey key = newKey("first");
  volatile String otherKeys = "";
  volatile boolean down;
  private final HttpServer server;

  TestProvider() throws IOException, JOSEException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    issuer = "http://localhost:" + server.getAddress().getPort();
    serve(
        "/.well-known/openid-configuration",
        () -> "{\"issuer\": \"%s\", \"jwks_uri\": \"%s/keys\"}".formatted(issuer, issuer));
    serve("/keys", () -> "{\"keys\": [%s%s]}".formatted(otherKeys, key.toPublicJWK()));
    server.start();
  }

  static RSAKey newKey(String id) throws JOSEException {
    return new RSAKeyGenerator(2048).keyID(id).generate();
  }

  JWTClaimsSet.Builder claims(String subject, String... groups) {
    long now = Instant.now().getEpochSecond();
    return new JWTClaimsSet.Builder()
        .issuer(issuer)
        .audience("varve")
        .subject(subject)
        .claim("iat", now)
        .claim("exp", now + 48 * 3600)
        .claim("groups", List.of(groups));
  }

  String sign(JWTClaimsSet.Builder claims) throws JOSEException {
    return sign(claims, key);
  }

  static String sign(JWTClaimsSet.Builder claims, RSAKey with) throws JOSEException {
    return sign(
        claims,
        new JWSHeader.Builder(JWSAlgorithm.RS256).keyID(with.getKeyID()),
        new RSASSASigner(with));
  }

  static String sign(JWTClaimsSet.Builder claims, JWSHeader.Builder header, JWSSigner signer)
      throws JOSEException {
    SignedJWT jwt = new SignedJWT(header.build(), claims.build());
    jwt.sign(signer);
    return jwt.serialize();
  }

  private void serve(String path, Supplier<String> body) {
    server.createContext(
        path,
        exchange -> {
          calls.incrementAndGet();
          exchange.sendResponseHeaders(down ? 503 : 200, 0);
          exchange.getResponseBody().write(body.get().getBytes(StandardCharsets.UTF_8));
          exchange.close();
        });
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
