/** The HTTP interface. */
@NullMarked
package dev.varve.server;

import org.jspecify.annotations.NullMarked;
