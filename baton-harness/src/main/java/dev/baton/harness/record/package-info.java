/** The events that clients and providers observe, and their binary files. */
@NullMarked
package dev.baton.harness.record;

import org.jspecify.annotations.NullMarked;
