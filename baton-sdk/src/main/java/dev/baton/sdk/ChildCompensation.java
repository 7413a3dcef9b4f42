package dev.baton.sdk;

/** Has a completed child of this task run its own compensations. Each child has it by default. */
public record ChildCompensation(String childTaskId) implements StepRequest {}
