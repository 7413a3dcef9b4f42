/** The seeded booking workload: its settings, task plans and payloads. */
@NullMarked
package dev.baton.harness.workload;

import org.jspecify.annotations.NullMarked;
