package dev.varve.oracle.load;

/**
 * One step in a claim's story.
 *
 * @param version the claim's version afterwards, from 1
 */
public record Write(Claim claim, int version) {
  /** Reads a {@link #key}. */
  public static Write parse(String key) {
    int mark = key.indexOf('v');
    return new Write(
        Claim.parse(key.substring(0, mark)), Integer.parseInt(key, mark + 1, key.length(), 10));
  }

  /** Returns the transaction's retry key. */
  public String key() {
    return claim.number() + "v" + version;
  }
}
