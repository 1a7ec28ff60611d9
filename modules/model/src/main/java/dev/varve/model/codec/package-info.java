/** Binary encodings that are derived from the components of records. */
@NullMarked
package dev.varve.model.codec;

import org.jspecify.annotations.NullMarked;
