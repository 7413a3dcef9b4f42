package dev.baton.sdk;

/** What a compensation does: a provider call or local code. */
public sealed interface StepRequest permits EffectRequest, LocalStep {}
