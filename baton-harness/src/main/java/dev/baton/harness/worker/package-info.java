/** The workload as a user's task code, written against the public SDK. */
@NullMarked
package dev.baton.harness.worker;

import org.jspecify.annotations.NullMarked;
