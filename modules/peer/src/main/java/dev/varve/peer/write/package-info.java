/** Sends transactions to whichever transactor is writing, across failovers. */
@NullMarked
package dev.varve.peer.write;

import org.jspecify.annotations.NullMarked;
