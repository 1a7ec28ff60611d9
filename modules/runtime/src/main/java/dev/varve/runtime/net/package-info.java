/** Calls between processes, over TCP and TLS. */
@NullMarked
package dev.varve.runtime.net;

import org.jspecify.annotations.NullMarked;
