/** Simulated providers, which run in their own process and record every arrival. */
@NullMarked
package dev.baton.harness.provider;

import org.jspecify.annotations.NullMarked;
