/** Data as text: EDN in and out. */
@NullMarked
package dev.varve.model.text;

import org.jspecify.annotations.NullMarked;
