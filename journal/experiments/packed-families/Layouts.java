import com.github.luben.zstd.*;
import dev.varve.db.history.*;
import dev.varve.index.run.PackedDatoms;
import dev.varve.model.*;
import dev.varve.model.codec.*;
import java.io.*;
import java.util.*;
import net.jpountz.lz4.*;

/**
 * Compares ways of cutting a family into layers and compressing them. It takes a file of frames,
 * each after its length. After each write the family is "read" whole, and as of an earlier write.
 */
public class Layouts {
  record Piece(Layer layer, byte[] stored, int plain, int raw) {}

  static final ZstdCompressCtx PACK = new ZstdCompressCtx().setMagicless(true).setContentSize(false);
  static final ZstdDecompressCtx UNPACK = new ZstdDecompressCtx().setMagicless(true);
  static final LZ4Factory LZ4 = LZ4Factory.nativeInstance();
  static final byte[] SCRATCH = new byte[8 << 20];

  public static void main(String[] args) throws IOException {
    Map<Long, List<Layer>> families = new TreeMap<>();
    try (var in = new DataInputStream(new BufferedInputStream(new FileInputStream(args[0])))) {
      while (in.available() > 0) {
        PackedDatoms datoms = PackedDatoms.of(new Frame(in.readNBytes(in.readInt())));
        families
            .computeIfAbsent(Ids.family(datoms.e(0)), _ -> new ArrayList<>())
            .add(Layer.of(datoms, 0, datoms.endOfFamily(0)));
      }
    }
    families.values().removeIf(writes -> writes.size() < Integer.getInteger("writes", 2));
    for (String option : Arrays.copyOfRange(args, 1, args.length)) {
      String[] parts = option.split(",");
      run(option, families.values(), parts[0], parts[1].equals("plain"),
          Integer.parseInt(parts[2]), Integer.parseInt(parts[3]), Integer.parseInt(parts[4]));
    }
  }

  /** A layer of {@code sealed} bytes, and half of all before it, is never merged again. */
  static void run(String name, Collection<List<Layer>> families, String codec, boolean plainFirst,
      int growth, int sealed, int least) {
    Random random = new Random(1);
    double reads = 0, whole = 0, past = 0, layers = 0, writeNs = 0, readNs = 0, held = 0;
    for (List<Layer> writes : families) {
      List<Piece> pieces = new ArrayList<>();
      for (int i = 0; i < writes.size(); i++) {
        long start = System.nanoTime();
        Layer top = writes.get(i);
        while (!pieces.isEmpty()) {
          int last = pieces.getLast().raw;
          int before = pieces.stream().mapToInt(Piece::raw).sum() - last;
          if (last > Math.max(512, growth * top.heapBytes()) || last >= Math.max(sealed, before / 2)) {
            break;
          }
          unpack(codec, pieces.getLast());
          top = pieces.removeLast().layer.merge(top);
        }
        pieces.add(pack(codec, top, plainFirst, least));
        long written = System.nanoTime();
        pieces.forEach(piece -> unpack(codec, piece));
        readNs += System.nanoTime() - written;
        writeNs += written - start;
        long t = lastT(writes.get(random.nextInt(i + 1)));
        long afterT = -1;
        for (Piece piece : pieces) {
          whole += piece.stored.length;
          past += afterT < t ? piece.stored.length : 0;
          afterT = lastT(piece.layer);
        }
        layers += pieces.size();
        reads++;
      }
      held += pieces.stream().mapToInt(piece -> piece.stored.length).sum();
    }
    System.out.printf("%-32s whole %5.0f past %5.0f held %5.0f layers %.1f write %4.1f us unpack %4.1f us%n",
        name, whole / reads, past / reads, held / families.size(), layers / reads,
        writeNs / reads / 1e3, readNs / reads / 1e3);
  }

  static long lastT(Layer layer) {
    return History.of(List.of(layer)).lastT();
  }

  static Piece pack(String codec, Layer layer, boolean plainFirst, int least) {
    ByteWriter out = new ByteWriter(layer.heapBytes());
    layer.writeHead(out);
    History alone = History.of(List.of(layer));
    long first = Ids.of(Ids.family(alone.lastEntity(Long.MAX_VALUE)), 0);
    int plain = plainFirst ? out.size() + alone.bytesOf(first) : 0;
    layer.writeBody(out);
    int rest = out.size() - plain;
    if (codec.equals("none") || rest < least) {
      return new Piece(layer, out.toArray(), out.size(), out.size());
    }
    int stored = codec.equals("lz4")
        ? LZ4.fastCompressor().compress(out.buffer(), plain, rest, SCRATCH, plain)
        : PACK.setLevel(Integer.parseInt(codec.substring(4)))
            .compressByteArray(SCRATCH, plain, SCRATCH.length - plain, out.buffer(), plain, rest);
    return new Piece(layer, Arrays.copyOf(SCRATCH, plain + stored), plain, out.size());
  }

  static void unpack(String codec, Piece piece) {
    int rest = piece.raw - piece.plain;
    int stored = piece.stored.length - piece.plain;
    if (rest > 0 && codec.equals("lz4")) {
      LZ4.safeDecompressor().decompress(piece.stored, piece.plain, stored, SCRATCH, 0);
    } else if (rest > 0) {
      UNPACK.decompressByteArray(SCRATCH, 0, rest, piece.stored, piece.plain, stored);
    }
  }
}
