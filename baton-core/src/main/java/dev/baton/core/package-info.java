/** Deterministic task, ownership and effect logic. */
@NullMarked
package dev.baton.core;

import org.jspecify.annotations.NullMarked;
