/** What a shard's leader decides and proposes. None of this state is replicated. */
@NullMarked
package dev.baton.core.leader;

import org.jspecify.annotations.NullMarked;
