/** Clock, threads, network and disk, behind interfaces that a simulation can replace. */
@NullMarked
package dev.varve.runtime;

import org.jspecify.annotations.NullMarked;
