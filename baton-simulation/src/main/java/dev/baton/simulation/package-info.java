/** Seeded simulation of the protocol code. */
@NullMarked
package dev.baton.simulation;

import org.jspecify.annotations.NullMarked;
