/** A peer's record of who read what, and the search of it. */
@NullMarked
package dev.varve.server.readlog;

import org.jspecify.annotations.NullMarked;
