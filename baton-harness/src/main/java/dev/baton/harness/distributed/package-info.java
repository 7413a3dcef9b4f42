/** A scenario on several machines, whose processes and faults the user starts. */
@NullMarked
package dev.baton.harness.distributed;

import org.jspecify.annotations.NullMarked;
