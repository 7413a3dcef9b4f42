/** The interfaces through which the core reaches clocks, storage, the log and the network. */
@NullMarked
package dev.baton.core.port;

import org.jspecify.annotations.NullMarked;
