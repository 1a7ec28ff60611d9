package dev.varve.rivals;

import dev.varve.index.root.Catalog;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.ClusterFile;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Host;
import dev.varve.runtime.system.SystemHost;
import dev.varve.storage.SegmentId;
import dev.varve.storage.tail.TailClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/** Measures the files of one storage node that the catalog lists: the runs and the sealed log. */
final class StoredBytes {
  private StoredBytes() {}

  static long of(Path directory) throws IOException {
    Cluster cluster = ClusterFile.read(directory.resolve("cluster.json"));
    Credentials own = Credentials.load(directory.resolve("credentials/peer.pem"));
    try (Host host = SystemHost.start("measurer", cluster, null, null, own);
        Stream<Path> files = Files.list(directory.resolve("storage-1/segments"))) {
      Catalog catalog = Catalog.decode(host.await(new TailClient(host, cluster).peek(Catalog.REF)));
      Set<SegmentId.Job> listed = new HashSet<>();
      catalog.root().runs().forEach(run -> listed.add(run.job()));
      catalog.log().stretches().forEach(stretch -> listed.add(stretch.job()));
      return files
          .filter(file -> {
            String[] parts = file.getFileName().toString().split("-", -1);
            return parts.length == 4
                && listed.contains(
                    new SegmentId.Job(Long.parseLong(parts[0], 16), Long.parseLong(parts[1], 16)));
          })
          .mapToLong(file -> file.toFile().length())
          .sum();
    }
  }
}
