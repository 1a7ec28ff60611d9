package dev.varve.tx;

import dev.varve.db.Db;
import java.util.List;

/**
 * A transaction function, called as {@code [name argument...]}. Implementations are found with
 * {@link java.util.ServiceLoader}.
 *
 * <p>It must be pure and quick: it may run more than once for one transaction, on several threads,
 * and other transactions wait for it. It refuses the transaction by throwing.
 */
public interface TxFunction {
  /** Returns the name that requests use, such as {@code reserve/raise}. */
  String name();

  /**
   * Returns the operations that replace the call. They may call functions in turn.
   *
   * @param before the database that the transaction follows
   * @param arguments as the caller wrote them. {@link Db#resolve} and {@link Db#coerce} read them
   */
  List<?> apply(Db before, List<?> arguments);
}
