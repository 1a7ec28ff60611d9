package dev.varve.cli.directory;

import dev.varve.model.VarveException;
import dev.varve.runtime.SmallFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/**
 * Tells a cluster's directory from its copies. They have the same identity, certificates and ports,
 * so no node or client could tell two databases that came of them apart.
 */
public record Copies(ClusterDir dir) {
  /** The setting that says where the directory was when it last started a node. */
  private static final String HOME = "home";

  /** The setting that says which file on the disk {@link #original} was made as. */
  private static final String MADE_AS = "madeAs";

  /** Leaves a mark that goes with the directory if it is renamed, and not if it is copied. */
  void markOriginal() throws IOException {
    SmallFiles.publish(original(), "This tells the directory that made the cluster from a copy.\n");
    dir.set(MADE_AS, madeAs(original()));
  }

  /** Drops the mark, so that a copy that is put back over this directory does not inherit it. */
  public void markUsed() throws IOException {
    Files.deleteIfExists(original());
  }

  /** Only the original knows whether the identity has been given to a database. */
  public boolean isOriginal() throws IOException {
    return Files.exists(original()) && madeAs(original()).equals(dir.setting(MADE_AS));
  }

  public VarveException notOriginal() throws IOException {
    if (dir.setting(MADE_AS) == null) {
      return VarveException.invalid(
          dir.root()
              + " was initialised by an earlier release, and cannot know whether its identity already"
              + " belongs to a database. Start again with a new directory");
    }
    return VarveException.invalid(
        dir.root()
            + " is a copy, and cannot know whether its identity already belongs to a database. Use the"
            + " directory that \"varve init\" made, or run that again in a new one");
  }

  /** Tells whether this is the very directory from which commands last started the nodes. */
  private boolean isHome() throws IOException {
    return dir.root().toRealPath().toString().equals(dir.setting(HOME));
  }

  /** Tells whether commands last started the nodes from another path. */
  public boolean hasRunElsewhere() throws IOException {
    return dir.setting(HOME) != null && !isHome();
  }

  /** Makes this the directory that runs the nodes, unless the one that it was copied from is. */
  public void claimNodes() throws IOException {
    if (isHome()) {
      return;
    }
    String home = dir.setting(HOME);
    if (home != null && isAnother(home)) {
      throw copyOf(home);
    }
    dir.set(HOME, dir.root().toRealPath());
  }

  /**
   * Refuses to run a storage node on a copy of its folder. Hosts get copies of a directory, so only
   * one whose original has that same folder counts.
   */
  public void claimFolder(String node) throws IOException {
    Path run = dir.root().resolve("run");
    Path mark = run.resolve(node + ".home");
    String set = dir.setting(HOME);
    String home = set == null && Files.exists(mark) ? Files.readString(mark) : set;
    if (home != null && Files.exists(new ClusterDir(Path.of(home)).data(node)) && isAnother(home)) {
      throw copyOf(home);
    }
    if (set == null && Files.isWritable(Files.exists(run) ? run : dir.root())) {
      Files.createDirectories(run);
      SmallFiles.publish(mark, dir.root().toRealPath().toString());
    }
  }

  /** Tells whether another directory of this cluster is at a path. */
  private boolean isAnother(String path) throws IOException {
    ClusterDir other = new ClusterDir(Path.of(path));
    return other.exists()
        && !Files.isSameFile(other.root(), dir.root())
        && other.cluster().database().equals(dir.cluster().database());
  }

  private VarveException copyOf(String original) {
    return VarveException.invalid(
        ("%s is a copy of %s, and their nodes would mix. \"varve backup\" and \"varve restore\" make a"
                + " separate database. For this copy to take the other's place, stop that one and"
                + " move it away")
            .formatted(dir.root(), original));
  }

  private Path original() {
    return dir.root().resolve("original");
  }

  /** Tells a file from its copies. */
  private static String madeAs(Path path) throws IOException {
    Map<String, Object> file = Files.readAttributes(path, "unix:ino,creationTime");
    return file.get("ino") + " " + file.get("creationTime");
  }
}
