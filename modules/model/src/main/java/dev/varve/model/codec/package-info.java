/** Binary encodings. Every reader here checks its bounds and reports bad bytes as corrupt. */
@NullMarked
package dev.varve.model.codec;

import org.jspecify.annotations.NullMarked;
