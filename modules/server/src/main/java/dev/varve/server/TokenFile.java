package dev.varve.server;

import dev.varve.model.VarveException;
import dev.varve.model.merkle.Hash;
import dev.varve.runtime.SmallFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The bearer tokens that servers accept.
 *
 * <p>The file is text, so that it can be reviewed and copied between machines: the line {@code
 * varve-tokens 1}, then for each token its name, its role and the SHA-256 of its secret in hex. A
 * secret is 256 random bits, so a slow hash would add nothing. A missing file holds no tokens.
 */
public record TokenFile(Path path) {
  /** A server acts on a change to the file within this time. */
  public static final Duration RELOAD = Duration.ofMillis(250);

  private static final String HEADER = "varve-tokens 1";
  private static final String NAME = "[A-Za-z0-9][A-Za-z0-9._@-]{0,63}";

  /** One token. Its name is recorded in the author of each transaction that it sends. */
  public record Token(String name, Access access, byte[] hash) {}

  public List<Token> read() {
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
    List<Token> tokens = new ArrayList<>();
    for (int i = 1; i < lines.size(); i++) {
      String line = lines.get(i).strip();
      if (line.matches(NAME + " (read|write|admin) [0-9a-f]{64}")) {
        String[] parts = line.split(" ", 3);
        tokens.add(new Token(parts[0], Access.of(parts[1]), HexFormat.of().parseHex(parts[2])));
      } else if (!line.isEmpty()) {
        throw VarveException.invalid(
            path + ", line " + (i + 1) + ", is not a name, a role and a hash");
      }
    }
    return tokens;
  }

  /** Adds a token and returns its secret, which is kept nowhere. */
  public String add(String name, Access access) {
    if (!name.matches(NAME)) {
      throw VarveException.invalid(
          "\"" + name + "\" cannot name a token: use up to 64 letters, digits and . _ @ -");
    }
    byte[] random = new byte[32];
    new SecureRandom().nextBytes(random);
    String secret = "varve_" + HexFormat.of().formatHex(random);
    change(tokens -> {
      if (tokens.stream().anyMatch(token -> token.name().equals(name))) {
        throw VarveException.invalid("there is already a token named " + name);
      }
      tokens.add(new Token(name, access, hash(secret)));
    });
    return secret;
  }

  public void revoke(String name) {
    change(tokens -> {
      if (!tokens.removeIf(token -> token.name().equals(name))) {
        throw VarveException.invalid("there is no token named " + name);
      }
    });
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

  private void change(Consumer<List<Token>> edit) {
    try (FileChannel lock =
        FileChannel.open(
            Path.of(path + ".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      lock.lock();
      List<Token> tokens = new ArrayList<>(read());
      edit.accept(tokens);
      List<String> lines = new ArrayList<>(List.of(HEADER));
      for (Token token : tokens) {
        lines.add(
            token.name()
                + " "
                + token.access().label()
                + " "
                + HexFormat.of().formatHex(token.hash()));
      }
      SmallFiles.publish(path, String.join("\n", lines) + "\n");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] hash(String secret) {
    return Hash.of(secret.getBytes(StandardCharsets.UTF_8)).bytes();
  }
}
