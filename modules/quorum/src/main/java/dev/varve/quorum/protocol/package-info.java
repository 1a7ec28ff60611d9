/** The calls that a member answers, and the values that they carry. */
@NullMarked
package dev.varve.quorum.protocol;

import org.jspecify.annotations.NullMarked;
