/** Gives each variable one type before the run, and converts the inputs to it. */
@NullMarked
package dev.varve.query.typing;

import org.jspecify.annotations.NullMarked;
