/** A relay's database, and the families that it holds outside the heap. */
@NullMarked
package dev.varve.relay.store;

import org.jspecify.annotations.NullMarked;
