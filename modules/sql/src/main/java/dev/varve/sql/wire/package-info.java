/**
 * Speaks PostgreSQL's protocol.
 *
 * <p>A {@code Link} frames one connection's messages and signs its caller in, on a network thread.
 * A {@code Conversation} then answers them, on a thread of its own. Whatever it reads goes through
 * {@code Reads}, which checks the token, takes the basis and the rights, and writes the log of
 * reads.
 */
@NullMarked
package dev.varve.sql.wire;

import org.jspecify.annotations.NullMarked;
