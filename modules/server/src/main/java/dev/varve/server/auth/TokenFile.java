package dev.varve.server.auth;

import dev.varve.model.VarveException;
import dev.varve.runtime.SmallFiles;
import dev.varve.storage.access.AccessList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A file of bearer tokens.
 *
 * <p>The file is text, so that it can be reviewed: the line {@code varve-tokens 1}, then a line for
 * each {@link Token}. A missing file holds no tokens.
 */
public final class TokenFile {
  private static final String HEADER = "varve-tokens 1";
  private static final Pattern LINE =
      Pattern.compile("[\\w.@%*~?&=-]+ (read|write|admin) [0-9a-f]{64}");

  private record Parsed(String text, List<String> tokens) {}

  /** Nodes read a file several times a second, and a command many times. It seldom changes. */
  private static final Map<Path, Parsed> LAST = new ConcurrentHashMap<>();

  private final Path path;

  public TokenFile(Path path) {
    this.path = path;
  }

  public Path path() {
    return path;
  }

  /** Returns each token's line. */
  public List<String> read() {
    String text;
    try {
      text = Files.readString(path);
    } catch (NoSuchFileException e) {
      return List.of();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Parsed known = LAST.get(path);
    if (known == null || !known.text.equals(text)) {
      known = new Parsed(text, parse(text.lines().toList()));
      LAST.put(path, known);
    }
    return known.tokens;
  }

  private List<String> parse(List<String> lines) {
    if (lines.isEmpty() || !lines.getFirst().equals(HEADER)) {
      throw VarveException.invalid(path + " does not begin with the line \"" + HEADER + "\"");
    }
    List<String> tokens = new ArrayList<>();
    for (int i = 1; i < lines.size(); i++) {
      String line = lines.get(i).strip();
      if (LINE.matcher(line).matches() || line.equals(AccessList.RIGHTS_REQUIRED)) {
        tokens.add(line);
      } else if (!line.isEmpty()) {
        throw VarveException.invalid(
            path + ", line " + (i + 1) + ", is not a name, a role and a hash");
      }
    }
    return List.copyOf(tokens);
  }

  public void write(List<String> lines) throws IOException {
    SmallFiles.publish(
        path,
        HEADER + "\n" + lines.stream().map(line -> line + "\n").collect(Collectors.joining()));
  }
}
