package dev.varve.audit;

import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Hash;
import java.util.Arrays;

/** A small file of a backup: a magic number, a version, a body, and the SHA-256 of those. */
public record HashedFile(int version, byte[] body) {
  public byte[] encode(int magic) {
    ByteWriter out = new ByteWriter().writeInt(magic).writeByte(version);
    out.writeRaw(body);
    out.writeRaw(Hash.of(out.toArray()).bytes());
    return out.toArray();
  }

  public static HashedFile decode(String name, byte[] file, int magic, int newestVersion) {
    byte[] hashed = Arrays.copyOf(file, Math.max(0, file.length - Hash.LENGTH));
    ByteReader in = new ByteReader(hashed);
    if (!Arrays.equals(Hash.of(hashed).bytes(), 0, Hash.LENGTH, file, hashed.length, file.length)
        || in.readInt() != magic) {
      throw damaged(name);
    }
    int version = in.readByte();
    if (version < 1 || version > newestVersion) {
      throw VarveException.invalid(
          "the backup has format " + version + ", and this release reads " + newestVersion);
    }
    return new HashedFile(version, in.readRaw(in.remaining()));
  }

  public static VarveException damaged(String name) {
    return VarveException.corrupt("the backup's file \"" + name + "\" is damaged");
  }
}
