package dev.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.cli.directory.ClusterDir;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterDirTest {
  @Test
  void settingsThatAreMadeAtOnceAreAllKept(@TempDir Path root) throws Exception {
    List<String> names = IntStream.range(0, 16).mapToObj(n -> "retired.storage-" + n).toList();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Future<?> set : threads.invokeAll(names.stream().map(it -> set(root, it)).toList())) {
        set.get();
      }
    }
    assertThat(names).map(new ClusterDir(root)::setting).containsOnly("true");
  }

  private static Callable<String> set(Path root, String name) {
    return () -> {
      new ClusterDir(root).set(name, true);
      return name;
    };
  }
}
