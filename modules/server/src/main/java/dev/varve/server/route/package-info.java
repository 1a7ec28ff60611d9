/** What an HTTP call is, and the fields of its request. */
@NullMarked
package dev.varve.server.route;

import org.jspecify.annotations.NullMarked;
