package dev.varve.cli.directory;

import dev.varve.cli.output.Console;
import dev.varve.model.VarveException;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Revocations;
import dev.varve.runtime.SmallFiles;
import dev.varve.server.auth.Access;
import dev.varve.server.auth.Person;
import dev.varve.server.auth.Provider;
import dev.varve.server.auth.Token;
import dev.varve.storage.access.AccessList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A directory's copy of the access list. {@code AccessSync} merges it with the cluster's. */
public record AccessFiles(ClusterDir dir) {
  private static final String ADMIN = "admin";

  public AccessList read() {
    return AccessList.EMPTY.merge(
        new AccessList(
            dir.tokens().read(),
            dir.revokedTokens().read(),
            Revocations.beside(dir.clusterFile()).read()));
  }

  List<Token> tokens() {
    return Token.parseAll(read().tokens());
  }

  /** Adds a token and returns its secret, which is kept nowhere. */
  public String addToken(
      String name, Access access, @Nullable Instant expires, List<String> groups) {
    if (isProvider(name)) {
      throw VarveException.invalid("a provider has or had the name " + name);
    }
    String secret = Token.newSecret();
    String line = Token.of(name, access, secret, expires, groups).line();
    extend(list -> {
      if (!named(list, name).isEmpty()) {
        throw VarveException.invalid("there is already a token named " + name);
      }
      markAdded(List.of(line));
      return new AccessList(List.of(line), List.of(), List.of());
    });
    return secret;
  }

  /** Revokes any token that has a name. */
  public void revokeToken(String name) {
    extend(list -> revoking(named(list, name)));
  }

  /** A revoked token keeps no options, so every copy of the directory writes the same line. */
  private static String asRevoked(String line) {
    Token token = Token.parse(line);
    return token.hasSecret()
        ? new Token(token.name(), Map.of(), token.access(), token.hash()).line()
        : line;
  }

  public void revokePerson(Person person) {
    requireProvider(person.provider());
    extend(_ -> new AccessList(List.of(), List.of(person.revocation().line()), List.of()));
    revokeToken(person.name());
  }

  /** Adds a line, and in the same step revokes any that has its name. */
  public void replace(Token line) {
    extend(list -> {
      markAdded(List.of(line.line()));
      return new AccessList(List.of(line.line()), named(list, line.name()), List.of());
    });
  }

  /** Adds the line that makes a peer of a release without rights refuse every token. */
  public void requireRights() {
    adopt(new AccessList(List.of(AccessList.RIGHTS_REQUIRED), List.of(), List.of()));
  }

  /** Adds a list, and vouches for its lines. */
  public void adopt(AccessList list) {
    extend(_ -> {
      markAdded(list.tokens());
      return list;
    });
  }

  /** Returns the lines of a list that were added somewhere else. */
  public List<String> foreignLines(AccessList list) {
    Set<String> own = Set.copyOf(dir.addedTokens().read());
    return list.tokens().stream()
        .filter(line -> !own.contains(line) && !line.equals(AccessList.RIGHTS_REQUIRED))
        .toList();
  }

  public void revokeLines(List<String> lines) {
    extend(_ -> revoking(lines));
  }

  private static AccessList revoking(List<String> lines) {
    return new AccessList(
        List.of(), lines.stream().map(AccessFiles::asRevoked).toList(), List.of());
  }

  /** Returns the providers, with those that have been revoked or replaced. */
  public List<Provider> providersEver() {
    return Provider.among(linesEver());
  }

  public void requireProvider(String name) {
    if (!isProvider(name)) {
      throw VarveException.invalid("there is no provider named " + name);
    }
  }

  private boolean isProvider(String name) {
    return providersEver().stream().anyMatch(provider -> provider.name().equals(name));
  }

  /** Tells whether a token has this name, or had it until it was revoked. */
  public boolean knowsToken(String name) {
    return linesEver().stream().anyMatch(line -> line.name().equals(name));
  }

  private List<Token> linesEver() {
    AccessList list = read();
    return Token.parseAll(
        Stream.concat(list.tokens().stream(), list.revokedTokens().stream()).toList());
  }

  /** Makes a token in place of any that has its name, and returns the secret. */
  public String renewToken(String name, Access access) {
    revokeToken(name);
    return addToken(name, access, null, List.of());
  }

  /**
   * Makes a new admin token unless the directory holds one that is still accepted. It revokes none.
   */
  public void ensureAdminToken() throws IOException {
    Token held =
        Files.exists(dir.adminToken())
            ? Token.find(tokens(), Files.readString(dir.adminToken()).strip())
            : null;
    if (held == null || (held.expires() != null && held.expires().isBefore(Instant.now()))) {
      String name = ADMIN;
      for (int n = 2; !named(read(), name).isEmpty() || isProvider(name); n++) {
        name = ADMIN + "-" + n;
      }
      SmallFiles.replace(dir.adminToken(), addToken(name, Access.ADMIN, null, List.of()) + "\n");
      if (!name.equals(ADMIN)) {
        Console.note(
            "%s held no valid token, and now has a new one, named %s. The others still work."
                .formatted(dir.adminToken(), name));
      }
    }
  }

  public void revoke(Credentials credentials) {
    extend(_ -> new AccessList(List.of(), List.of(), List.of(Revocations.entry(credentials))));
  }

  /**
   * Adds to the files what a function makes of their content, and returns all that they then hold.
   * Revocations are written first, so that a crash cannot lose one and drop its token.
   */
  public AccessList extend(UnaryOperator<AccessList> addition) {
    try (FileChannel lock =
        FileChannel.open(
            Path.of(dir.tokens().path() + ".lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE)) {
      lock.lock();
      AccessList before = read();
      AccessList after = before.merge(addition.apply(before));
      if (!after.revokedCertificates().equals(before.revokedCertificates())) {
        SmallFiles.publish(
            dir.clusterFile().resolveSibling(Revocations.FILE),
            Revocations.text(after.revokedCertificates()));
      }
      if (!after.revokedTokens().equals(before.revokedTokens())) {
        dir.revokedTokens().write(after.revokedTokens());
      }
      if (!after.tokens().equals(dir.tokens().read())) {
        dir.tokens().write(after.tokens());
      }
      return after;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Leaves out the tokens that release 0.2.0 may have revoked, which it did by dropping their lines
   * from another copy of the directory.
   */
  public AccessList vouchedFor(AccessList list) {
    Set<String> added = Set.copyOf(dir.addedTokens().read());
    return new AccessList(
        list.tokens().stream().filter(added::contains).toList(),
        list.revokedTokens(),
        list.revokedCertificates());
  }

  private void markAdded(List<String> lines) {
    try {
      dir.addedTokens()
          .write(
              Stream.concat(dir.addedTokens().read().stream(), lines.stream()).distinct().toList());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<String> named(AccessList list, String name) {
    return list.tokens().stream()
        .filter(line ->
            !line.equals(AccessList.RIGHTS_REQUIRED) && Token.parse(line).name().equals(name))
        .toList();
  }
}
