/** The interface that applications use. Start at {@code dev.varve.peer.Varve}. */
@NullMarked
package dev.varve.api;

import org.jspecify.annotations.NullMarked;
