/** The tokens and revocations that a cluster shares, and how each node follows them. */
@NullMarked
package dev.varve.storage.access;

import org.jspecify.annotations.NullMarked;
