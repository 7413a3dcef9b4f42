/** The load generator's interface to the system under test. */
@NullMarked
package dev.baton.harness.client;

import org.jspecify.annotations.NullMarked;
