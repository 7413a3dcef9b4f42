/** Runs and replays task code, independently of the transport. Not part of the public API. */
@NullMarked
package dev.baton.sdk.runtime;

import org.jspecify.annotations.NullMarked;
