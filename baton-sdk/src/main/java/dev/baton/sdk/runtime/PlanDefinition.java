package dev.baton.sdk.runtime;

import dev.baton.sdk.JsonPayload;
import dev.baton.sdk.TaskDefinition;

/**
 * Code whose replay reads no payload that {@link dev.baton.protocol.plan.CompactHistories} removes.
 */
public interface PlanDefinition extends TaskDefinition<JsonPayload, ResumableCode> {}
