/** Runs a node, and starts and stops the nodes of this machine. */
@NullMarked
package dev.varve.cli.node;

import org.jspecify.annotations.NullMarked;
