package dev.baton.sdk.runtime;

import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** What all executions of a runtime report about themselves, without taking a shared lock. */
final class RuntimeActivity {
  /** The executions whose thread is neither blocked on a step nor terminated. */
  final Set<Execution> runningExecutions = ConcurrentHashMap.newKeySet();

  /** The executions that have sent their last update, oldest first. */
  final Queue<Execution> finishedExecutions = new ConcurrentLinkedQueue<>();

  final AtomicLong retainedBytes = new AtomicLong();
  final IsolationQueue isolationQueue = new IsolationQueue();
}
