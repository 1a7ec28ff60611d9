package dev.varve.peer.imports;
import dev.varve.tx.protocol.EncodedRequest; import java.io.*; import java.nio.file.*; import dev.varve.api.*; import dev.varve.runtime.*; import dev.varve.runtime.system.*; 
import dev.varve.api.Connection; import dev.varve.model.ErrorCode; import dev.varve.model.VarveException; import dev.varve.runtime.Cluster; import dev.varve.runtime.ClusterFile; import dev.varve.runtime.Credentials; import dev.varve.runtime.Era; import dev.varve.runtime.Host; import dev.varve.runtime.Revocations; import dev.varve.runtime.system.SystemHost; import dev.varve.storage.access.AccessWatch; 
public class Replay { public static void main(String[] a) throws Exception {
  Path file = Path.of("cluster.json").toAbsolutePath(); var cluster = ClusterFile.read(file); var own = Credentials.load(Path.of("credentials/peer.pem"));
  Host host = SystemHost.start(own.holder().name(), cluster, null, null, own, Revocations.beside(file), Era.first());
  var in = new DataInputStream(new BufferedInputStream(new FileInputStream(a[0]), 1<<20)); ImportItem item = () -> null; long[] n = {0};
  new Importer(host, cluster, "replay", p -> {}).sendAll(() -> { try { String key = in.readUTF(); byte[] b = new byte[in.readInt()]; in.readFully(b);
    return new ImportEncoder.Entry(item, ++n[0], new EncodedRequest(key, b), 0); } catch (IOException e) { return null; } });
  System.exit(0); } }
