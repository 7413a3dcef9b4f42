package dev.baton.sdk.runtime;

import org.jspecify.annotations.Nullable;

/**
 * One part of an execution's work: its load, its task code, or the report of its ending. A
 * trampoline runs the stages in turn, so that a waiting task's stack holds nothing of the others.
 *
 * <p>The collector scans the whole compiled method of every waiting frame, inlined callees
 * included. The trampoline's call site is megamorphic, so no stage is inlined into it.
 */
@FunctionalInterface
interface ExecutionStage {
  /** Returns the next stage, or null if the thread has no more work. */
  @Nullable ExecutionStage run();
}
