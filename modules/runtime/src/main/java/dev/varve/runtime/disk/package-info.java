/** Real files, their locks, and memory that processes share. */
@NullMarked
package dev.varve.runtime.disk;

import org.jspecify.annotations.NullMarked;
