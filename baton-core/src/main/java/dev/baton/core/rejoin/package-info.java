/** The rules by which a replica whose disk may be old or empty becomes a voter again. */
@NullMarked
package dev.baton.core.rejoin;

import org.jspecify.annotations.NullMarked;
