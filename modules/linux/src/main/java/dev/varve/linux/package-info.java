/**
 * Files, memory and scheduling by Linux's own calls. They need JDK 25, so only servers use them,
 * and a peer does not.
 */
@NullMarked
package dev.varve.linux;

import org.jspecify.annotations.NullMarked;
