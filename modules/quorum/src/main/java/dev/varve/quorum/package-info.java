/** The replicated log tail and refs. */
@NullMarked
package dev.varve.quorum;

import org.jspecify.annotations.NullMarked;
