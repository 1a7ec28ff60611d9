import dev.varve.db.history.*; import dev.varve.model.*;
/** Sizes of a claim now and at a past moment. -Dpc is the percentage of all before it at which a layer is full. */
public class Past { public static void main(String[] a) throws Exception {
  double whole = 0, past = 0, layers = 0; var claims = Forms.claims();
  for (var c : claims) { long first = c.getFirst().t(), last = c.getLast().t() + 1;
    for (var l : Forms.cut(c)) { ByteWriter o = new ByteWriter(); PackedLayers.write(Forms.layer(l), o); whole += o.size(); past += o.size() * (double) (last - l.getFirst().t()) / (last - first); layers++; } }
  int n = claims.size(); System.out.printf("whole %.0f past %.0f mixed %.0f layers %.2f%n", whole / n, past / n, (.6 * whole + .4 * past) / n, layers / n); } }
