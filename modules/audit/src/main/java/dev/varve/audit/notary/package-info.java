/** Signs checkpoints and exports. */
@NullMarked
package dev.varve.audit.notary;

import org.jspecify.annotations.NullMarked;
