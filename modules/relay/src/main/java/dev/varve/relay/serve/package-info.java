/** Answers peers' calls, and sheds those that there is no room for. */
@NullMarked
package dev.varve.relay.serve;

import org.jspecify.annotations.NullMarked;
