/** Runs a node's transaction functions and predicates in a process beside it. */
@NullMarked
package dev.varve.node.functions;

import org.jspecify.annotations.NullMarked;
