package dev.varve.cli.directory;

import dev.varve.cli.output.Console;
import dev.varve.model.VarveException;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Revocations;
import dev.varve.runtime.SmallFiles;
import dev.varve.server.auth.Access;
import dev.varve.server.auth.TokenFile;
import dev.varve.server.auth.TokenFile.Token;
import dev.varve.storage.access.AccessList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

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
    return read().tokens().stream().map(Token::parse).toList();
  }

  /** Adds a token and returns its secret, which is kept nowhere. */
  public String addToken(String name, Access access) {
    String secret = TokenFile.newSecret();
    String line = Token.of(name, access, secret).line();
    extend(list -> {
      if (!named(list, name).isEmpty()) {
        throw VarveException.invalid("there is already a token named " + name);
      }
      markAdded(line);
      return new AccessList(List.of(line), List.of(), List.of());
    });
    return secret;
  }

  /** Revokes any token that has a name. */
  public void revokeToken(String name) {
    extend(list -> new AccessList(List.of(), named(list, name), List.of()));
  }

  /** Tells whether a token has this name, or had it until it was revoked. */
  public boolean knowsToken(String name) {
    AccessList list = read();
    return Stream.concat(list.tokens().stream(), list.revokedTokens().stream())
        .anyMatch(line -> Token.parse(line).name().equals(name));
  }

  /** Makes a token in place of any that has its name, and returns the secret. */
  public String renewToken(String name, Access access) {
    revokeToken(name);
    return addToken(name, access);
  }

  /**
   * Makes a new admin token unless the directory holds one that is still accepted. It revokes none.
   */
  public void ensureAdminToken() throws IOException {
    if (!Files.exists(dir.adminToken())
        || TokenFile.find(tokens(), Files.readString(dir.adminToken()).strip()) == null) {
      String name = ADMIN;
      for (int n = 2; !named(read(), name).isEmpty(); n++) {
        name = ADMIN + "-" + n;
      }
      SmallFiles.replace(dir.adminToken(), addToken(name, Access.ADMIN) + "\n");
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
    List<String> added = dir.addedTokens().read();
    return new AccessList(
        list.tokens().stream().filter(added::contains).toList(),
        list.revokedTokens(),
        list.revokedCertificates());
  }

  private void markAdded(String line) {
    try {
      dir.addedTokens()
          .write(Stream.concat(dir.addedTokens().read().stream(), Stream.of(line)).toList());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<String> named(AccessList list, String name) {
    return list.tokens().stream().filter(line -> Token.parse(line).name().equals(name)).toList();
  }
}
