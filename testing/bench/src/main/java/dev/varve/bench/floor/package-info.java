/**
 * The floor: what the standard load would cost if nothing were left but its transport and the
 * building of its results. It is a yardstick for a machine, and not a database. Facts are random
 * bytes, hit rates are fixed, and only relays are left when they are slow.
 *
 * <p>A read is at most one blocking TLS call to a relay, which asks storage for a closed claim. A
 * write goes to the writer, which has two members of the log sync it. Relays follow the writer, and
 * the read of an own write waits there for its transaction.
 */
@NullMarked
package dev.varve.bench.floor;

import org.jspecify.annotations.NullMarked;
