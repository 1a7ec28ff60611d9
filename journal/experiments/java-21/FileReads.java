import dev.varve.runtime.SharedMemory;
import java.nio.file.*;

/** Times reads of a shared file: java FileReads.java CLASS_OF_SystemSharedMemory. */
public class FileReads {
  public static void main(String[] args) throws Exception {
    Path folder = Files.createTempDirectory(Path.of("/dev/shm"), "reads");
    Path file = Files.write(folder.resolve("file"), new byte[1 << 20]);
    SharedMemory memory = (SharedMemory) Class.forName(args[0]).getConstructor().newInstance();
    var clock = java.lang.management.ManagementFactory.getThreadMXBean();
    try (var reader = memory.open(new SharedMemory.Handle(file.toString(), (Integer) Files.getAttribute(file, "unix:uid")))) {
      for (int size : new int[] {64, 64, 4096, 65536}) {
        byte[] into = new byte[size];
        long start = clock.getCurrentThreadCpuTime();
        for (int i = 0; i < 200_000; i++) {
          if (!reader.read(i % 200 * 4096L, into, 0, size)) throw new AssertionError();
        }
        System.out.printf("%d B: %.2f us   ", size, (clock.getCurrentThreadCpuTime() - start) / 2e8);
      }
      System.out.println();
    } finally {
      Files.delete(file);
      Files.delete(folder);
    }
  }
}
