/** The extension points for plug-ins. Their methods run on an I/O thread and must not block. */
@NullMarked
package dev.baton.gateway.spi;

import org.jspecify.annotations.NullMarked;
