/** The log, refs and segments interfaces, and the clients that read them. */
@NullMarked
package dev.varve.storage;

import org.jspecify.annotations.NullMarked;
