/** The open-loop load generator. */
@NullMarked
package dev.baton.harness.load;

import org.jspecify.annotations.NullMarked;
