package dev.baton.server.http.endpoint;

import static java.util.Objects.requireNonNull;

import dev.baton.protocol.GetTask;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.RunIds;
import dev.baton.protocol.StepId;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.server.http.document.EventDocuments;
import dev.baton.server.http.exchange.ApiException;
import dev.baton.server.http.exchange.ErrorCode;
import dev.baton.server.http.exchange.RequestMemory;
import io.vertx.core.Future;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One read of a task's history, a page at a time and within its request's memory. The first page
 * fixes the task's summary and the last event. Events never change, so any replica that has them
 * can supply the later pages.
 */
final class HistoryPager {
  private static final int PAGE_BYTES = 1 << 20;

  private final ShardClient shards;
  private final RequestMemory memory;
  private final boolean allowStale;
  private GetTask nextRead;

  /** The first page without its events. */
  private @Nullable TaskSnapshot head;

  /** Receives the pages in order. The next one is read when the result is complete. */
  @FunctionalInterface
  interface PageHandler {
    Future<Void> handlePage(TaskSnapshot page);
  }

  HistoryPager(ShardClient shards, RequestMemory memory, GetTask.Builder read, boolean allowStale) {
    this.shards = shards;
    this.memory = memory;
    this.allowStale = allowStale;
    nextRead = read.setPageBytes(PAGE_BYTES).build();
  }

  /**
   * For a handler that writes each page to the client. If memory is short, the read waits, and a
   * page whose write was refused is passed again. Yields the task without its events.
   */
  Future<TaskSnapshot> streamPages(PageHandler handler) {
    return repeatUntilEnd(() -> memory.retryAfterRefusal(() -> processPage(handler, () -> 0)));
  }

  /**
   * For a handler that retains data. If memory is short, the read fails, because such reads could
   * otherwise wait for each other. Yields the task without its events.
   */
  Future<TaskSnapshot> collectPages(PageHandler handler, LongSupplier retainedBytes) {
    return repeatUntilEnd(() -> processPage(handler, retainedBytes));
  }

  /** Yields the task with only the events of {@code step}. */
  static Future<TaskSnapshot> readStepEvents(
      ShardClient shards, RequestMemory memory, StepId step, boolean includePayloads) {
    List<HistoryEvent> events = new ArrayList<>();
    var read = GetTask.newBuilder().setTaskId(step.getTaskId()).setOmitPayloads(!includePayloads);
    return new HistoryPager(shards, memory, read, /* allowStale= */ false)
        .collectPages(
            page -> {
              page.getEventsList().stream()
                  .filter(event -> EventDocuments.getStepIndex(event) == step.getStepIndex())
                  .forEach(events::add);
              return Future.succeededFuture();
            },
            () -> events.stream().mapToLong(HistoryEvent::getSerializedSize).sum())
        .map(task -> task.toBuilder().addAllEvents(events).build());
  }

  private Future<TaskSnapshot> repeatUntilEnd(Supplier<Future<Boolean>> step) {
    return step.get()
        .compose(
            isAtEnd ->
                isAtEnd ? Future.succeededFuture(requireNonNull(head)) : repeatUntilEnd(step));
  }

  /** Yields whether the page was the last. */
  private Future<Boolean> processPage(PageHandler handler, LongSupplier retainedBytes) {
    long baseBytes = retainedBytes.getAsLong() + (head == null ? 0 : head.getSerializedSize());
    return readPage(pageBytes -> memory.reserveBytes(baseBytes + pageBytes))
        .compose(
            page -> {
              // The continuation must not retain the events while the client receives them.
              int eventCount = page.getEventsCount();
              TaskSnapshot emptyPage = page.toBuilder().clearEvents().build();
              return handler.handlePage(page).map(_ -> advance(emptyPage, eventCount));
            });
  }

  private Future<TaskSnapshot> readPage(IntConsumer admitPage) {
    if (head == null) {
      return shards.readPage(nextRead, allowStale, memory::isAbandoned, admitPage);
    }
    String runId =
        RunIds.formatRunId(head.getSummary().getTaskId(), head.getSummary().getInstance());
    Future<TaskSnapshot> page = readLaterPage(nextRead, /* allowStale= */ true, admitPage);
    // The last read succeeds if the task has continued as a new run since the first page.
    for (GetTask read : List.of(nextRead, nextRead.toBuilder().setTaskId(runId).build())) {
      page =
          page.recover(
              failure ->
                  failure instanceof ApiException refusal
                          && refusal.getCode() == ErrorCode.TASK_NOT_FOUND
                      ? readLaterPage(read, /* allowStale= */ false, admitPage)
                      : Future.failedFuture(failure));
    }
    return page;
  }

  private Future<TaskSnapshot> readLaterPage(
      GetTask read, boolean allowStale, IntConsumer admitPage) {
    return shards.readPage(read, allowStale, memory::isAbandoned, admitPage).map(this::checkPage);
  }

  /**
   * A replica that lags, or a task that has expired, lacks the events. A data loss replaces them.
   */
  private TaskSnapshot checkPage(TaskSnapshot page) {
    if (page.getEventsCount() == 0
        || page.getSummary().getInstance() != requireNonNull(head).getSummary().getInstance()
        || page.getBranchId() != head.getBranchId()) {
      throw new ApiException(
          ErrorCode.TASK_NOT_FOUND,
          "The task with id=%s expired while it was read".formatted(nextRead.getTaskId()));
    }
    return page;
  }

  private boolean advance(TaskSnapshot page, int eventCount) {
    int remainingCount =
        head == null ? page.getRemainingEventCount() : nextRead.getMaxEventCount() - eventCount;
    if (head == null) {
      head = page.toBuilder().clearRemainingEventCount().build();
    }
    nextRead =
        nextRead.toBuilder()
            .setFirstSequence(nextRead.getFirstSequence() + eventCount)
            .setMaxEventCount(remainingCount)
            .setOmitUnresolvedEffects(true)
            .build();
    return remainingCount == 0;
  }
}
