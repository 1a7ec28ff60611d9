package dev.varve.seal;

import dev.varve.api.Connection;
import java.util.function.LongSupplier;
import javax.sql.DataSource;

/** Makes a seal whose keys age by a test's clock. */
public final class Clocked {
  private Clocked() {}

  public static Seal seal(Connection varve, DataSource keys, byte[] master, LongSupplier clockNs) {
    return new Seal(varve, keys, master, clockNs);
  }
}
