/**
 * The extension points for plug-ins. Their methods run on I/O threads, one call at a time, and must
 * not block.
 */
@NullMarked
package dev.baton.gateway.spi;

import org.jspecify.annotations.NullMarked;
