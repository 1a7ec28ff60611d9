import dev.varve.cli.cluster.Members;
import dev.varve.cli.directory.ClusterDir;
import dev.varve.quorum.admin.EarlierGrowth;
import dev.varve.storage.tail.Group;
import java.nio.file.Path;
import java.util.List;

/** Takes a cluster's directory and running storage nodes, and adds them to the log as 0.6.0 did. */
public final class GrowAsBefore {
  public static void main(String[] args) {
    ClusterDir dir = new ClusterDir(Path.of(args[0]));
    try (Members.Admin admin = Members.Admin.of(dir)) {
      for (String name : List.of(args).subList(1, args.length)) {
        admin.log();
        Group.Member member = new Group.Member(name, dir.node(name).address());
        admin.host().await(EarlierGrowth.add(admin.host(), admin.quorum(), member));
      }
    }
  }
}
