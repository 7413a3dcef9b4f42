package dev.baton.protocol.plan;

import com.fasterxml.jackson.core.JsonPointer;

/** The value at {@code pointer} in the reply body or signal value of an earlier step. */
public record ValueReference(String stepName, JsonPointer pointer) {}
