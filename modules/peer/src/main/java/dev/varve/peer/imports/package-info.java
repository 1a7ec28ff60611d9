/** Checks and saves many transactions in order, and resumes where an earlier try ended. */
@NullMarked
package dev.varve.peer.imports;

import org.jspecify.annotations.NullMarked;
