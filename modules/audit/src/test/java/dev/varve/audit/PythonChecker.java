package dev.varve.audit;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** What check_export.py made of an export, with both of its outputs. */
record PythonChecker(int status, List<String> lines) {
  /** Runs it in a folder that has the files {@code key} and {@code kept}. */
  static PythonChecker run(Path dir, byte[] export) throws IOException, InterruptedException {
    Files.write(dir.resolve("export"), export);
    String script = Path.of("src/test/python/check_export.py").toAbsolutePath().toString();
    Process process =
        new ProcessBuilder("python3", script, "export", "key", "kept")
            .directory(dir.toFile())
            .redirectErrorStream(true)
            .start();
    String printed = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    return new PythonChecker(process.waitFor(), printed.lines().toList());
  }
}
