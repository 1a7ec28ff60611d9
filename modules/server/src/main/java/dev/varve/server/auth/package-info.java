/** Who is calling, and what they may do. */
@NullMarked
package dev.varve.server.auth;

import org.jspecify.annotations.NullMarked;
