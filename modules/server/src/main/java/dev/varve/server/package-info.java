/**
 * The HTTP interface.
 *
 * <p>{@link dev.varve.server.Server} listens. An {@code Exchange} reads one connection's requests
 * on a network thread, one at a time, and refuses what it can from the head alone. {@code Calls}
 * tries a short read there, runs anything else on a virtual thread, and encodes the reply straight
 * into network buffers, whole or as {@code Lines} a part at a time. The calls themselves are the
 * table in {@code Api}: a new one is a line there, a method, and an entry in {@code
 * docs/openapi.yaml}.
 */
@NullMarked
package dev.varve.server;

import org.jspecify.annotations.NullMarked;
