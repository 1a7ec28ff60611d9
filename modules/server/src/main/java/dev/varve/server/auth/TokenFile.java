package dev.varve.server.auth;

import dev.varve.model.VarveException;
import dev.varve.model.merkle.Hash;
import dev.varve.runtime.SmallFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A file of bearer tokens.
 *
 * <p>The file is text, so that it can be reviewed: the line {@code varve-tokens 1}, then for each
 * token its name, its role and the SHA-256 of its secret in hex. A secret is 256 random bits, so a
 * slow hash would add nothing. A missing file holds no tokens.
 */
public record TokenFile(Path path) {
  private static final String HEADER = "varve-tokens 1";
  private static final String NAME = "[A-Za-z0-9][A-Za-z0-9._@-]{0,63}";

  /** One token. Its name is recorded in the author of each transaction that it sends. */
  public record Token(String name, Access access, byte[] hash) {
    /** Makes the token of a secret. */
    public static Token of(String name, Access access, String secret) {
      if (!name.matches(NAME)) {
        throw VarveException.invalid(
            "\"" + name + "\" cannot name a token: use up to 64 letters, digits and . _ @ -");
      }
      return new Token(name, access, TokenFile.hash(secret));
    }

    public static Token parse(String line) {
      String[] parts = line.split(" ", 3);
      return new Token(parts[0], Access.of(parts[1]), HexFormat.of().parseHex(parts[2]));
    }

    public String line() {
      return name + " " + access.label() + " " + HexFormat.of().formatHex(hash);
    }
  }

  /** Returns each token's line. */
  public List<String> read() {
    List<String> lines;
    try {
      lines = Files.readAllLines(path);
    } catch (NoSuchFileException e) {
      return List.of();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (lines.isEmpty() || !lines.getFirst().equals(HEADER)) {
      throw VarveException.invalid(path + " does not begin with the line \"" + HEADER + "\"");
    }
    List<String> tokens = new ArrayList<>();
    for (int i = 1; i < lines.size(); i++) {
      String line = lines.get(i).strip();
      if (line.matches(NAME + " (read|write|admin) [0-9a-f]{64}")) {
        tokens.add(line);
      } else if (!line.isEmpty()) {
        throw VarveException.invalid(
            path + ", line " + (i + 1) + ", is not a name, a role and a hash");
      }
    }
    return tokens;
  }

  public void write(List<String> lines) throws IOException {
    SmallFiles.publish(
        path,
        HEADER + "\n" + lines.stream().map(line -> line + "\n").collect(Collectors.joining()));
  }

  public static String newSecret() {
    byte[] random = new byte[32];
    new SecureRandom().nextBytes(random);
    return "varve_" + HexFormat.of().formatHex(random);
  }

  /** Finds a secret's token, in a time that tells nothing about any stored hash. */
  public static @Nullable Token find(List<Token> tokens, String secret) {
    byte[] hash = hash(secret);
    Token found = null;
    for (Token token : tokens) {
      if (MessageDigest.isEqual(token.hash(), hash)) {
        found = token;
      }
    }
    return found;
  }

  private static byte[] hash(String secret) {
    return Hash.of(secret.getBytes(StandardCharsets.UTF_8)).bytes();
  }
}
