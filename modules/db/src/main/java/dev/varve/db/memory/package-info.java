/** Counts and bounds the heap that reads in progress take. */
@NullMarked
package dev.varve.db.memory;

import org.jspecify.annotations.NullMarked;
