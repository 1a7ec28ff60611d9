package dev.varve.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import dev.varve.api.Connection;
import dev.varve.node.Embedded;
import dev.varve.server.TestServer.Answer;
import dev.varve.server.auth.Access;
import dev.varve.server.auth.Discovery;
import dev.varve.server.auth.Person;
import dev.varve.server.auth.Provider;
import dev.varve.server.auth.Token;
import dev.varve.server.auth.TokenFile;
import dev.varve.server.http.ServerConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SignInTest {
  private static final String ODD_SUBJECT = "auth0|../é +?&=%";

  private final TestProvider provider = new TestProvider();
  private final Path dir;
  private final Connection connection;
  private final TestServer http;
  private final Token line = settings("groups", "RS256").toLine();

  SignInTest(@TempDir Path dir) throws Exception {
    this.dir = dir;
    connection = Embedded.open(dir.resolve("db"));
    http = new TestServer(dir, connection, ServerConfig.defaults());
    http.add(line);
    await(provider.sign(ann()), "corp:ann");
  }

  @AfterEach
  void close() {
    http.close();
    connection.close();
    provider.close();
  }

  @Test
  void groupsGiveRolesAndThePersonIsTheAuthor() throws Exception {
    http.token = provider.sign(provider.claims("bo", "auditors"));
    assertThat(http.post("transact", "{'data': []}").outcome()).isEqualTo("403 forbidden");
    assertThat(show(provider.sign(provider.claims("cy", "sales"))).outcome())
        .isEqualTo("403 forbidden");
    http.token = provider.sign(provider.claims("cy", "sales"));
    assertThat(http.post("transact", "{'key': 'k', 'data': []}").outcome())
        .isEqualTo("401 unauthorized");

    http.token = provider.sign(provider.claims(ODD_SUBJECT, "auditors", "CN=Adjusters, OU=Claims"));
    Object t = http.ok("transact", "{'data': []}").at("t");
    assertThat(http.get("/v1/log?from=" + t).at("result", 0, "author"))
        .asString()
        .endsWith("/corp:" + ODD_SUBJECT);
    assertThat(http.post("transact", "{'data': [], 'user': 'ceo'}").outcome())
        .isEqualTo("400 invalid");
    assertThat(
            http.post("transact", "{'data': [['db/add', 'db/tx', 'db/txUser', 'ceo']]}").outcome())
        .isEqualTo("400 invalid");

    http.token = provider.sign(provider.claims("di", "operators"));
    assertThat(http.ok("reads", "{'client': 'corp:" + ODD_SUBJECT + "'}").column("call"))
        .containsExactly("/v1/log");
  }

  @Test
  void aProviderGivesOnlyItsOwnGroups() throws Exception {
    List<String> claimed = List.of("auditors", "desk-7", "north", "privacy");
    String token = provider.sign(ann().claim("groups", claimed));
    assertThat(show(token).at("groups")).isEqualTo(claimed.subList(0, 3));

    http.revoke(line);
    Provider ofLastRelease = settings("groups", "RS256", null);
    http.add(ofLastRelease.toLine());
    assertThat(show(token).at("groups")).isEqualTo(claimed);

    http.add(
        new Provider(
                "shop",
                provider.issuer + "/shop",
                "varve",
                List.of("RS256"),
                "groups",
                ofLastRelease.groups(),
                null,
                null,
                "openid")
            .toLine());
    assertThat(show(token).at("groups")).isEqualTo(List.of("auditors"));
  }

  /** The two subjects have the same hash code in Java. */
  @Test
  void onePersonCannotCrowdAnotherOutOfTheLogOfReads() throws Exception {
    String[] admin = {"Authorization", "Bearer " + http.addToken("chief", Access.ADMIN)};
    http.token = provider.sign(ann().subject("Aa"));
    http.get("/v1/log");
    http.token = provider.sign(ann().subject("BB"));
    for (int i = 0; i < 15; i++) {
      http.post("pull", "{'entity': '" + "x".repeat(140_000) + "', 'pattern': ['*']}");
      assertThat(http.ok("reads", "{'client': 'corp:Aa'}", admin).column("call")).hasSize(1);
    }
  }

  @Test
  void groupsMayLieInANestedClaim() throws Exception {
    http.revoke(line);
    http.add(settings("/realm_access/roles", "RS256").toLine());
    String token =
        provider.sign(ann().claim("realm_access", Map.of("roles", List.of("operators"))));
    assertThat(show(token).at("role")).isEqualTo("admin");
  }

  @Test
  void onlyWhatTheProviderSignedForThisClusterCounts() throws Exception {
    long now = Instant.now().getEpochSecond();
    RSAKey other = TestProvider.newKey("first");
    RSASSASigner real = new RSASSASigner(provider.key);
    List<String> bad =
        List.of(
            provider.sign(ann().issuer(provider.issuer + "/")),
            provider.sign(ann().issuer(null)),
            provider.sign(ann().audience("payroll")),
            provider.sign(ann().claim("aud", null)),
            provider.sign(ann().claim("exp", now - 1)),
            provider.sign(ann().claim("exp", null)),
            provider.sign(ann().claim("nbf", now + 600)),
            provider.sign(ann().subject(null)),
            provider.sign(ann().subject("ann\nbo")),
            TestProvider.sign(ann(), other),
            TestProvider.sign(
                ann(),
                new JWSHeader.Builder(JWSAlgorithm.RS256).jwk(other.toPublicJWK()),
                new RSASSASigner(other)),
            TestProvider.sign(ann(), new JWSHeader.Builder(JWSAlgorithm.RS512), real),
            TestProvider.sign(
                ann(),
                new JWSHeader.Builder(JWSAlgorithm.RS256).type(new JOSEObjectType("logout+jwt")),
                real),
            TestProvider.sign(
                ann(),
                new JWSHeader.Builder(JWSAlgorithm.HS256),
                new MACSigner(provider.key.toRSAPublicKey().getEncoded())),
            new PlainJWT(ann().build()).serialize(),
            "a.b.c",
            "bnVsbA.bnVsbA.c",
            ".");
    assertThat(bad)
        .allSatisfy(token -> assertThat(show(token).outcome()).isEqualTo("401 unauthorized"));
  }

  @Test
  void aNewKeyIsFetchedOnceAndTheOldOneThenFails() throws Exception {
    String old = provider.sign(ann());
    provider.key = TestProvider.newKey("second");
    http.clockAhead = Duration.ofSeconds(10);
    await(provider.sign(ann()), "corp:ann");
    int calls = provider.calls.get();
    for (int i = 0; i < 20; i++) {
      await(old, "unauthorized");
    }
    assertThat(provider.calls.get() - calls).isLessThan(10);
  }

  @Test
  void keysThatCannotBeReadStopNoRotation() throws Exception {
    String old = provider.sign(ann());
    provider.key = TestProvider.newKey("second");
    provider.otherKeys =
        """
        {"kty": "EC", "use": "enc", "crv": "BP-256", "x": "AQ", "y": "AQ"},
        {"kty": "EC", "kid": "second", "crv": "P-256", "x": "AQ", "y": "AQ"},
        {"kty": "AKP", "alg": "ML-DSA-44"}, {"kty": "RSA", "kid": 7}, {"kty": "RSA"},
        {"kty": "RSA", "n": "AQ", "e": "AQAB", "key_ops": ["new"], "x5c": ["AQ"]},
        {"kty": "RSA", "kid": "second", "n": "AQ", "e": "AQAB"},
        {}, null, 7, "key", [],
        """;
    http.clockAhead = Duration.ofSeconds(10);
    await(provider.sign(ann()), "corp:ann");
    http.clockAhead = Duration.ofSeconds(20);
    await(old, "unauthorized");
  }

  @Test
  void aNewKeyIsNotRefusedBeforeTheProviderHasBeenAsked() throws Exception {
    provider.key = TestProvider.newKey("second");
    assertWaitsForItsKey(provider.sign(ann()));
    provider.key = new RSAKeyGenerator(2048).generate();
    http.clockAhead = http.clockAhead.plusSeconds(10);
    await(provider.sign(ann()), "corp:ann");
    provider.key = new RSAKeyGenerator(2048).generate();
    assertWaitsForItsKey(provider.sign(ann()));
  }

  private void assertWaitsForItsKey(String token) throws InterruptedException {
    assertThat(show(token).outcome()).isEqualTo("503 unavailable");
    http.clockAhead = http.clockAhead.plusSeconds(10);
    await(token, "corp:ann");
  }

  @Test
  void aNewKeyUnderTheOldNameIsFetched() throws Exception {
    provider.key = TestProvider.newKey("first");
    http.clockAhead = Duration.ofSeconds(10);
    await(provider.sign(ann()), "corp:ann");
  }

  @Test
  void aFastProviderRevivesNoTokenFromBeforeAReadmission() throws Exception {
    Person ann = new Person("corp:ann");
    String stolen = provider.sign(ann().claim("iat", Instant.now().getEpochSecond() + 600));
    http.revoke(ann.revocation());
    http.add(ann.readmission(Instant.now()));
    assertThat(show(stolen).outcome()).isEqualTo("401 unauthorized");
    assertThat(Discovery.clockOf(provider.issuer)).isAfter(Instant.EPOCH).isBefore(Instant.now());
  }

  @Test
  void keysLastThroughADaysOutage() throws Exception {
    provider.down = true;
    http.clockAhead = Duration.ofHours(23);
    http.authenticator.refreshKeys(http.access);
    await(TestProvider.sign(ann(), TestProvider.newKey("second")), "cannot fetch the keys");
    assertThat(show(provider.sign(ann().subject("bo"))).outcome()).isEqualTo("200");

    http.clockAhead = Duration.ofHours(25);
    String token = provider.sign(ann().subject("cy"));
    assertThat(show(token).outcome()).isEqualTo("503 unavailable");
    provider.down = false;
    await(token, "corp:cy");
  }

  @Test
  void aPersonIsRevokedAndReadmitted() throws Exception {
    Person ann = new Person("corp:ann");
    String stolen = provider.sign(ann().claim("iat", Instant.now().getEpochSecond() - 10));
    assertThat(show(stolen).outcome()).isEqualTo("200");
    http.revoke(ann.revocation());
    assertThat(show(stolen).outcome()).isEqualTo("401 unauthorized");
    assertThat(show(provider.sign(ann().subject("bo"))).outcome()).isEqualTo("200");

    Token readmission = ann.readmission(Instant.now());
    http.add(readmission);
    String fresh = provider.sign(ann());
    assertThat(show(stolen).outcome()).isEqualTo("401 unauthorized");
    assertThat(show(fresh).outcome()).isEqualTo("200");
    http.revoke(readmission);
    assertThat(show(fresh).outcome()).isEqualTo("401 unauthorized");
  }

  @Test
  void aRevocationEndsCallsInProgress() throws Exception {
    Runnable ann =
        http.authenticator
            .visitor()
            .admit("Bearer " + provider.sign(ann()), Access.READ)
            .standing();
    Runnable bo =
        http.authenticator
            .visitor()
            .admit("Bearer " + provider.sign(ann().subject("bo")), Access.READ)
            .standing();
    http.revoke(new Person("corp:ann").revocation());
    assertThatThrownBy(ann::run).hasMessageContaining("revoked");
    bo.run();
    http.revoke(line);
    assertThatThrownBy(bo::run).hasMessageContaining("revoked");
  }

  @Test
  void aTokenExpiresEvenOnAConnectionThatHasShownIt() {
    String secret = Token.newSecret();
    http.add(
        Token.of(
            "temp", Access.ADMIN, secret, Instant.now().plusSeconds(600), List.of("north east")));
    assertThat(show(secret).at("groups")).isEqualTo(List.of("north east"));
    assertThat(http.authenticator.isAdmin(http.access, secret, Duration.ZERO)).isTrue();
    assertThat(http.access.isAdminToken(secret)).as("to code that knows no expiry").isFalse();
    http.clockAhead = Duration.ofMinutes(10);
    assertThat(show(secret).text()).contains("unauthorized", "expired");
    assertThat(http.authenticator.isAdmin(http.access, secret, Duration.ZERO)).isFalse();
    assertThat(http.authenticator.isAdmin(http.access, secret, Duration.ofDays(1))).isTrue();
  }

  @Test
  void everyKindOfLineSurvivesItsFile() throws Exception {
    Token person = new Person("corp:" + ODD_SUBJECT).revocation();
    TokenFile file = new TokenFile(dir.resolve("tokens"));
    file.write(List.of(line.line(), person.line()));
    List<Token> read = file.read().stream().map(Token::parse).toList();
    assertThat(Provider.among(read)).containsExactly(settings("groups", "RS256"));
    assertThat(read.getLast().name()).isEqualTo(person.name());
  }

  @Test
  void unsafeSettingsAreRefused() {
    assertThatThrownBy(settings("groups", "HS256")::toLine).hasMessageContaining("HS256");
    assertThatThrownBy(() -> Discovery.fetch(dir.toUri().toString())).hasMessageContaining("HTTPS");
    assertThatThrownBy(() -> Discovery.fetch(provider.issuer + "/"))
        .hasMessageContaining("gives its issuer as");
  }

  private Provider settings(String groupsClaim, String algorithm) {
    return settings(
        groupsClaim, algorithm, new Provider.Further(List.of("north"), List.of("desk-")));
  }

  private Provider settings(
      String groupsClaim, String algorithm, Provider.@Nullable Further further) {
    Map<Access, List<String>> groups =
        Map.of(
            Access.READ,
            List.of("auditors"),
            Access.WRITE,
            List.of("CN=Adjusters, OU=Claims"),
            Access.ADMIN,
            List.of("operators"));
    return new Provider(
        "corp",
        provider.issuer,
        "varve",
        List.of(algorithm),
        groupsClaim,
        groups,
        further,
        null,
        "openid");
  }

  private JWTClaimsSet.Builder ann() {
    return provider.claims("ann", "auditors");
  }

  private Answer show(String token) {
    return http.get("/v1/token", "Authorization", "Bearer " + token);
  }

  private void await(String token, String words) throws InterruptedException {
    for (int i = 0; !show(token).text().contains(words); i++) {
      assertThat(i).as(() -> show(token).text()).isLessThan(1500);
      Thread.sleep(20);
    }
  }
}
