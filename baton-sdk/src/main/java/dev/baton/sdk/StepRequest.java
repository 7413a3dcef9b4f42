package dev.baton.sdk;

/** What a compensation does: a provider call, local code or a child task. */
public sealed interface StepRequest
    permits EffectRequest, LocalStep, ChildTask, ChildCompensation {}
