package dev.varve.bench;
import dev.varve.oracle.load.*; import dev.varve.tx.protocol.EncodedRequest; import java.io.*; import java.util.stream.*;
public class Gen { public static void main(String[] a) throws Exception {
  Past past = StandardLoad.of(new Scale(1, Integer.parseInt(a[1]), Long.parseLong(a[2]))).past();
  try (var out = new DataOutputStream(new BufferedOutputStream(new FileOutputStream(a[0]), 1<<20))) {
    for (long t = 1; t <= past.lastT(); t += 20000)
      for (EncodedRequest r : LongStream.range(t, Math.min(t + 20000, past.lastT() + 1)).parallel().mapToObj(u -> EncodedRequest.of(EmbeddedTarget.request(past.transaction(u)))).toList()) {
        out.writeUTF(r.key()); out.writeInt(r.body().length); out.write(r.body()); } } } }
