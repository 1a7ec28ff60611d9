/** The calls that a peer answers. */
@NullMarked
package dev.varve.server.api;

import org.jspecify.annotations.NullMarked;
