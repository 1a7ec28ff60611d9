/** Reads and writes JSON, EDN and the cells of CSV. */
@NullMarked
package dev.varve.server.format;

import org.jspecify.annotations.NullMarked;
