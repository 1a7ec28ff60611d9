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
import java.util.stream.Collectors;

/**
 * A file of bearer tokens.
 *
 * <p>The file is text, so that it can be reviewed: the line {@code varve-tokens 1}, then a line for
 * each {@link Token}. A missing file holds no tokens.
 */
public record TokenFile(Path path) {
  private static final String HEADER = "varve-tokens 1";
  private static final String LINE = "[\\w.@%*~?&=-]+ (read|write|admin) [0-9a-f]{64}";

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
      if (line.matches(LINE) || line.equals(AccessList.RIGHTS_REQUIRED)) {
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
}
