package dev.baton.server.routing;

import dev.baton.core.admission.AdmissionController;
import dev.baton.core.port.MonotonicClock;

/** What the requests of one {@link ClusterRouter} share. */
record RouterParts(
    ShardLocator locator,
    ReplicaClient client,
    SlowReplicas slowReplicas,
    AdmissionController admission,
    MonotonicClock clock) {}
