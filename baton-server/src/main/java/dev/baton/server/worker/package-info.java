/** The server's end of the worker protocol. */
@NullMarked
package dev.baton.server.worker;

import org.jspecify.annotations.NullMarked;
