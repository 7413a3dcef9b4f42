/** JSON reading and writing that preserves every number as it was written. */
@NullMarked
package dev.baton.protocol.json;

import org.jspecify.annotations.NullMarked;
