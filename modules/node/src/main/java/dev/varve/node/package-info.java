/** Each role put together from its parts, and a whole database in one process. */
@NullMarked
package dev.varve.node;

import org.jspecify.annotations.NullMarked;
