/** How commands call a cluster over HTTP. */
@NullMarked
package dev.varve.cli.client;

import org.jspecify.annotations.NullMarked;
