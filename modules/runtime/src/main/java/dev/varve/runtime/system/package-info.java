/** The host that runs on the real clock, threads, disk and network. */
@NullMarked
package dev.varve.runtime.system;

import org.jspecify.annotations.NullMarked;
