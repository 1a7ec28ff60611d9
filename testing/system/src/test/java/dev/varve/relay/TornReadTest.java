package dev.varve.relay;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.runtime.disk.SystemSharedMemory;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.MethodModel;
import java.lang.constant.ConstantDescs;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * One process writes a relay's file without a pause while another reads it, and each is stopped or
 * killed wherever it happens to be. The simulation cannot show this, since no read is torn there.
 */
@Timeout(300)
class TornReadTest {
  /** What a reader has got so far. */
  private record Counts(long histories, long doubts, long dates, long news) {}

  private static final class WrongAnswer extends RuntimeException {
    private static final long serialVersionUID = 1;

    WrongAnswer(String line) {
      super(line);
    }
  }

  private record Child(Process process, BufferedReader lines) {
    String line() throws IOException {
      return Objects.requireNonNull(lines.readLine(), "the process has ended");
    }

    /** Returns the counts of the next line that is printed. */
    Counts counts() throws IOException {
      String line = line();
      while (lines.ready() && !line.startsWith("wrong")) {
        line = line();
      }
      if (line.startsWith("wrong")) {
        throw new WrongAnswer(line);
      }
      long[] counts = Arrays.stream(line.split(" ", -1)).mapToLong(Long::parseLong).toArray();
      return new Counts(counts[0], counts[1], counts[2], counts[3]);
    }

    void signal(String name) throws IOException, InterruptedException {
      new ProcessBuilder("bash", "-c", "kill -" + name + " " + process.pid()).start().waitFor();
    }

    void kill() throws InterruptedException {
      process.destroyForcibly().waitFor();
    }
  }

  private final List<Child> children = new ArrayList<>();
  @TempDir Path memory;
  @TempDir Path planted;

  @AfterEach
  void killAll() throws InterruptedException {
    for (Child child : children) {
      child.kill();
    }
  }

  @Test
  void aReaderGetsRightAnswersOrNoneWhoeverIsStoppedOrKilled() throws Exception {
    for (int life = 0; life < 3; life++) {
      Child writer = start(ScriptWriter.class);
      String[] handle = writer.line().split(" ", -1);
      Child doomed = start(ScriptReader.class, handle);
      Child reader = start(ScriptReader.class, handle);
      doomed.counts();
      doomed.kill();

      Counts got = reader.counts();
      for (int i = 0;
          i < 20
              || got.doubts < 20
              || Math.min(got.histories, Math.min(got.dates, got.news)) < 1000;
          i++) {
        got = disturb(writer, reader);
      }

      writer.kill();
      reader.counts();
      reader.counts();
      assertThat(Path.of(handle[0])).exists();
      new SystemSharedMemory(memory).sweep();
      assertThat(memory).isEmptyDirectory();
      reader.counts();
      assertThat(reader.counts().histories).isEqualTo(reader.counts().histories);
      reader.kill();
    }
  }

  @ParameterizedTest
  @CsvSource({"dev.varve.feed.Cell, checksum", "dev.varve.relay.SharedTable, remove"})
  void aPlantedFaultIsFound(String className, String method) throws Exception {
    empty(className, method);
    Child writer = start(ScriptWriter.class);
    Child reader = start(ScriptReader.class, writer.line().split(" ", -1));

    assertThatThrownBy(
            () -> {
              while (writer.process.isAlive()) {
                disturb(writer, reader);
              }
            })
        .isInstanceOf(WrongAnswer.class);
  }

  /** Lets the reader go on while the writer is stopped, and then the other way round. */
  private static Counts disturb(Child writer, Child reader) throws Exception {
    writer.signal("STOP");
    reader.counts();
    writer.signal("CONT");
    reader.signal("STOP");
    reader.signal("CONT");
    return reader.counts();
  }

  private Child start(Class<?> main, String... args) throws IOException {
    List<String> words =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--add-exports=java.base/jdk.internal.vm=ALL-UNNAMED",
                "-Xmx1g",
                "-XX:+UseSerialGC",
                "-cp",
                planted + File.pathSeparator + System.getProperty("java.class.path"),
                main.getName(),
                memory.toString()));
    words.addAll(List.of(args));
    Process process =
        new ProcessBuilder(words).redirectError(ProcessBuilder.Redirect.DISCARD).start();
    children.add(new Child(process, process.inputReader(UTF_8)));
    return children.getLast();
  }

  /** Has the children load a class in which one method does nothing, or returns 0. */
  private void empty(String className, String method) throws IOException {
    String resource = className.replace('.', '/') + ".class";
    ClassTransform transform =
        (type, element) -> {
          if (element instanceof MethodModel found && found.methodName().equalsString(method)) {
            boolean isVoid = found.methodTypeSymbol().returnType().equals(ConstantDescs.CD_void);
            type.withMethodBody(
                found.methodName(),
                found.methodType(),
                found.flags().flagsMask(),
                code -> {
                  var _ = isVoid ? code.return_() : code.iconst_0().ireturn();
                });
          } else {
            type.with(element);
          }
        };
    try (InputStream original = getClass().getClassLoader().getResourceAsStream(resource)) {
      Path file = planted.resolve(resource);
      Files.createDirectories(Objects.requireNonNull(file.getParent()));
      ClassFile files = ClassFile.of();
      byte[] bytes = Objects.requireNonNull(original).readAllBytes();
      Files.write(file, files.transformClass(files.parse(bytes), transform));
    }
  }
}
