/**
 * Reads of a shard. Each has a part on the shard's thread and a part that reads the store
 * elsewhere.
 */
@NullMarked
package dev.baton.core.query;

import org.jspecify.annotations.NullMarked;
