/** The standard load and a reference model, sharing no code with the engine. */
@NullMarked
package dev.varve.oracle;

import org.jspecify.annotations.NullMarked;
