/** The shared log, history files, indexes and snapshots. */
@NullMarked
package dev.baton.storage;

import org.jspecify.annotations.NullMarked;
