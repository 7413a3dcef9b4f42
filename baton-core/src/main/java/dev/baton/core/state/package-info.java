/** The replicated state of a shard, and its layout in the state store. */
@NullMarked
package dev.baton.core.state;

import org.jspecify.annotations.NullMarked;
