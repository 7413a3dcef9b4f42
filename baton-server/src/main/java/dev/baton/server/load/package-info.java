/** Measures this server's queueing delays, CPU use and capacity. */
@NullMarked
package dev.baton.server.load;

import org.jspecify.annotations.NullMarked;
