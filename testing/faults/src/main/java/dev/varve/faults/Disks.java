package dev.varve.faults;

import dev.varve.oracle.Dice;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Harm to a storage node's directory. */
final class Disks {
  private Disks() {}

  static void wipe(Path dir) throws IOException {
    for (Path path : tree(dir).reversed()) {
      Files.delete(path);
    }
  }

  static void copy(Path from, Path to) throws IOException {
    for (Path path : tree(from)) {
      Files.copy(path, to.resolve(from.relativize(path)));
    }
  }

  /** Returns the names of a node's segment files. */
  static Set<String> segments(Path data) {
    String[] names = data.resolve("segments").toFile().list((_, name) -> name.endsWith(".seg"));
    return names == null ? Set.of() : Set.copyOf(List.of(names));
  }

  /** Inverts one byte in each of a few files of a directory, and returns their names. */
  static List<String> flipBytes(Path dir, int most, Dice dice) throws IOException {
    List<Path> files = new ArrayList<>(tree(dir));
    files.removeIf(file -> !Files.isRegularFile(file) || file.toFile().length() == 0);
    List<String> flipped = new ArrayList<>();
    while (flipped.size() < most && !files.isEmpty()) {
      Path path = files.remove(dice.index(files.size()));
      flipped.add(path.getFileName().toString());
      try (FileChannel file =
          FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
        long place = dice.below(file.size());
        ByteBuffer one = ByteBuffer.allocate(1);
        file.read(one, place);
        file.write(ByteBuffer.wrap(new byte[] {(byte) ~one.get(0)}), place);
      }
    }
    return flipped;
  }

  private static List<Path> tree(Path dir) throws IOException {
    try (Stream<Path> paths = Files.walk(dir)) {
      return paths.sorted().toList();
    }
  }
}
