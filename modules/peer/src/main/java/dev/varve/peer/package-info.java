/** The library that applications embed. */
@NullMarked
package dev.varve.peer;

import org.jspecify.annotations.NullMarked;
