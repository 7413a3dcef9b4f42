/** Times each feature through the HTTP API, the SDK, the command line and the console. */
@NullMarked
package dev.baton.benchmarks.features;

import org.jspecify.annotations.NullMarked;
