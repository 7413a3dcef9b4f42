/** Provider clients, limits and extension points. */
@NullMarked
package dev.baton.gateway;

import org.jspecify.annotations.NullMarked;
