package dev.baton.sdk;

import org.jspecify.annotations.Nullable;

/**
 * A client's request to a task, which waits for the task's answer. The answer is saved when the
 * code next waits or ends, and only then returned to the client.
 *
 * <p>An update without an answer is rejected when the code awaits the next one of its name, or when
 * the task compensates, ends or continues as a new run.
 */
public interface Update<T> {
  /** Returns the {@code update_id} that the client chose. */
  String getId();

  T getValue();

  /**
   * Answers with {@code result}.
   *
   * @throws IllegalStateException if the update has an answer
   */
  void reply(@Nullable Object result);

  /**
   * Answers with a rejection. {@code reason} counts as a payload, and is cut at 2,000 characters.
   *
   * @throws IllegalStateException if the update has an answer
   */
  void reject(String reason);
}
