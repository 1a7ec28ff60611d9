/** HTTP connections: reading requests, running calls and writing replies within limits. */
@NullMarked
package dev.varve.server.http;

import org.jspecify.annotations.NullMarked;
