/**
 * One append-only log, with one group fsync, for the entries, votes and snapshots of all shards.
 */
@NullMarked
package dev.baton.storage.log;

import org.jspecify.annotations.NullMarked;
