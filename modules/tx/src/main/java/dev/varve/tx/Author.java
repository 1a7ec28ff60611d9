package dev.varve.tx;

import java.util.function.BooleanSupplier;

/**
 * Who sent a transaction, as the writer has authenticated them.
 *
 * @param admin whether they may change existing attributes and checks
 * @param isRevoked tells whether their certificate has been revoked since
 */
public record Author(String name, boolean admin, BooleanSupplier isRevoked) {
  public Author(String name, boolean admin) {
    this(name, admin, () -> false);
  }
}
