package dev.varve.index.run.format;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.util.Native;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;

/** The native library that compresses runs and the sealed log. */
public final class Compression {
  private Compression() {}

  /**
   * Loads it. Without this, a process that cannot would start, and fail only once there is an index
   * to read or write.
   */
  public static void load() {
    try {
      Native.load();
      // The first use binds its functions, which takes long enough to time reads out on busy cores.
      Zstd.decompress(Zstd.compress(new byte[1]), 1);
    } catch (LinkageError e) {
      throw new VarveException(
          ErrorCode.INVALID,
          "cannot load zstd, which is unpacked into "
              + System.getProperty("java.io.tmpdir")
              + ". If that folder is mounted noexec, read-only or full, give the JVM another with"
              + " -Djava.io.tmpdir=FOLDER, which varve takes in VARVE_JAVA_OPTS. The cause: "
              + String.valueOf(e.getMessage()).lines().findFirst().orElse(""),
          e);
    }
  }
}
