/** A seeded, single-threaded fake of the runtime. */
@NullMarked
package dev.varve.simhost;

import org.jspecify.annotations.NullMarked;
