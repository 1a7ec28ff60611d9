/** An operator's calls, which check a group and change its members. */
@NullMarked
package dev.varve.quorum.admin;

import org.jspecify.annotations.NullMarked;
