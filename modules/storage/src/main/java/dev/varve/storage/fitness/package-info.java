/**
 * When a node is fit: it has lately synced a write of its own, and reaches the nodes that it needs.
 * An answer from memory shows neither.
 */
@NullMarked
package dev.varve.storage.fitness;

import org.jspecify.annotations.NullMarked;
