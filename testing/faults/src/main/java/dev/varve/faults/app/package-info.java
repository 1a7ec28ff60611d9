/** The application through which testing/promises calls the Java interface. */
@NullMarked
package dev.varve.faults.app;

import org.jspecify.annotations.NullMarked;
