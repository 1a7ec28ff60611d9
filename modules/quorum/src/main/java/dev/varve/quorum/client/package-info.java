/** The side that writes: it elects a writer, appends to the log and changes refs. */
@NullMarked
package dev.varve.quorum.client;

import org.jspecify.annotations.NullMarked;
