package dev.varve.tx;

import dev.varve.model.Viewer;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Who sent a transaction, as the writer has authenticated them.
 *
 * @param admin whether they may change existing attributes and checks, and the policy
 * @param isRevoked tells whether their certificate has been revoked since
 * @param viewer whose rights it has, or null if a trusted process sent it for itself
 */
public record Author(
    String name, boolean admin, BooleanSupplier isRevoked, @Nullable Viewer viewer) {
  /** The client of a peer that has not heard that rights are enabled. Any policy refuses it. */
  public static final Viewer UNDESCRIBED = new Viewer("", List.of(), true);

  public Author(String name, boolean admin, BooleanSupplier isRevoked) {
    this(name, admin, isRevoked, null);
  }

  public Author(String name, boolean admin) {
    this(name, admin, () -> false);
  }
}
