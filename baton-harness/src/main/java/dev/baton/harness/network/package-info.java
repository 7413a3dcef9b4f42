/** The test cluster's network: namespaces joined by links with delay, jitter, loss and cuts. */
@NullMarked
package dev.baton.harness.network;

import org.jspecify.annotations.NullMarked;
