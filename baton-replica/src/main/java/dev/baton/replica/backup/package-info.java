/** Supplies copies of the stores to a backup, and builds a store from such a copy. */
@NullMarked
package dev.baton.replica.backup;

import org.jspecify.annotations.NullMarked;
