/** The Restate service that takes the role of Baton's worker and gateway. */
@NullMarked
package dev.baton.benchmarks.restate.service;

import org.jspecify.annotations.NullMarked;
