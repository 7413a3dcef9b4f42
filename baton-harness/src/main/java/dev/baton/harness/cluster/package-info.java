/** The hosts of the test cluster and the processes of the system under test. */
@NullMarked
package dev.baton.harness.cluster;

import org.jspecify.annotations.NullMarked;
