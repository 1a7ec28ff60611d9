import dev.varve.linux.DirectoryDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32;

/**
 * Takes a folder of originals, a data folder and names. It stores each file that the data folder
 * lacks as a node would, and prints its CRC-32 as the checks of a copy read it.
 */
public final class DeviceRead {
  public static void main(String[] args) throws IOException {
    try (DirectoryDisk disk = DirectoryDisk.forWriting(Path.of(args[1]))) {
      for (String name : Arrays.asList(args).subList(2, args.length)) {
        if (!disk.list("").contains(name)) {
          disk.replace(name, Files.readAllBytes(Path.of(args[0], name)));
        }
        try {
          CRC32 sum = new CRC32();
          sum.update(disk.readAllUncached(name));
          System.out.println(sum.getValue());
        } catch (IOException e) {
          System.out.println(e);
        }
      }
    }
  }
}
