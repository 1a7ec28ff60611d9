package dev.varve.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.audit.source.DatabaseSource;
import dev.varve.runtime.Disk;
import dev.varve.runtime.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.BiFunction;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Verification compares the log's members with each other. */
class LogCopiesTest {
  private static final int HEADER = 28;

  private final Rig rig = Rig.withClaims(1, 30);

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.1})
  void oneMemberMayLagButNotAMajority(double kept) throws IOException {
    rig.settle();
    rig.stop(Role.INDEXER, Role.TRANSACTOR, Role.STORAGE);
    BiFunction<Long, byte[], byte[]> cut =
        (_, bytes) -> Arrays.copyOf(bytes, (int) (bytes.length * kept));
    assertThat(Rig.problems(rig.stopped(disks -> editLog(disks.get("storage-1"), cut))))
        .noneMatch(problem -> problem.contains("majority"));
    DatabaseSource two =
        rig.stopped(disks -> {
          editLog(disks.get("storage-1"), cut);
          editLog(disks.get("storage-2"), cut);
        });
    assertThat(Rig.problems(two))
        .contains("transaction 31 was committed on a majority, and is found only on [storage-3]")
        .anyMatch(problem -> problem.contains("of the ref catalog was committed on a majority"));
  }

  @Test
  void aRefThatWasRewrittenOnOneMemberIsFoundStoppedOrRunning() throws IOException {
    rig.world.await(rig.quorum.refs().compareAndSet("rights", 0, bytes("intake write")));
    rig.settle();
    assertThat(Rig.problems(rig.running())).isEmpty();
    rig.stop(Role.INDEXER, Role.TRANSACTOR, Role.STORAGE);
    editLog(
        rig.world.host("storage-1", Role.ADMIN).disk(),
        (file, bytes) -> rewritten(file, bytes, "intake write", "intake admin"));
    rig.host("storage-1").kill();
    String problem = "storage-1 and storage-2 hold different copies of the ref rights";
    assertThat(Rig.problems(rig.stopped(_ -> {}))).anyMatch(one -> one.startsWith(problem));
    rig.start(Role.STORAGE);
    rig.settle();
    assertThat(Rig.problems(rig.running())).anyMatch(one -> one.startsWith(problem));
  }

  private static void editLog(Disk disk, BiFunction<Long, byte[], byte[]> edit) {
    try {
      for (String name : disk.list("log")) {
        disk.replace("log/" + name, edit.apply(Long.valueOf(name), disk.readAll("log/" + name)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Replaces some text in a journal's file, and computes every entry's checksums again. */
  private static byte[] rewritten(long file, byte[] content, String from, String to) {
    byte[] changed = bytes(new String(content, StandardCharsets.ISO_8859_1).replace(from, to));
    ByteBuffer view = ByteBuffer.wrap(changed);
    for (int at = 0; at < changed.length; at += HEADER + view.getInt(at + 4)) {
      view.putInt(at + 20, crc(view.slice(at + HEADER, view.getInt(at + 4))));
      ByteBuffer salted = ByteBuffer.allocate(12 + HEADER - 4).putLong(file).putInt(at);
      view.putInt(at + 24, crc(salted.put(changed, at, HEADER - 4).flip()));
    }
    return changed;
  }

  private static int crc(ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }

  private static byte[] bytes(String text) {
    return text.getBytes(StandardCharsets.ISO_8859_1);
  }
}
