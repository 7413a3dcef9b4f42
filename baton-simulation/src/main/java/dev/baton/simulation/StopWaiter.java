package dev.baton.simulation;

import com.google.common.collect.Lists;
import dev.baton.core.state.Task;
import dev.baton.protocol.GetStops;
import dev.baton.protocol.Query;
import dev.baton.protocol.StopPage;
import dev.baton.protocol.TaskHash;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Waits for tasks and for answers as a server's {@code ?wait=} does: it follows the stops of random
 * replicas, and reads again only when a slot appears or a page has a gap.
 */
final class StopWaiter {
  private static final int QUERY_INTERVAL_MILLIS = 100;

  private record Wait(String description, List<Integer> slots, BooleanSupplier hasEnded) {}

  private final List<Wait> waits = new ArrayList<>();
  private final Cluster cluster;
  private GetStops position = GetStops.getDefaultInstance();

  StopWaiter(Cluster cluster) {
    this.cluster = cluster;
    cluster.scheduler.scheduleTask(QUERY_INTERVAL_MILLIS, this::sendQuery);
  }

  /** {@code hasEnded} reads the committed state. */
  void addWait(String description, List<Integer> slots, BooleanSupplier hasEnded) {
    if (!hasEnded.getAsBoolean()) {
      waits.add(new Wait(description, slots, hasEnded));
    }
  }

  void addTaskWait(String taskId) {
    addWait(
        taskId,
        List.of(TaskHash.computeSlot(taskId)),
        () -> {
          Task task = cluster.committedLog.getState().getTasks().findTask(taskId);
          return task != null && !task.isActive();
        });
  }

  boolean hasFollowedTheLog() {
    return position.getAfterIndex() >= cluster.committedLog.getStore().getAppliedIndex();
  }

  void checkAllWaitsHaveEnded() {
    Invariant.WAIT_WAKEUP.check(
        waits.isEmpty(), "no page announced %s", Lists.transform(waits, Wait::description));
  }

  private void sendQuery() {
    cluster.scheduler.scheduleTask(QUERY_INTERVAL_MILLIS, this::sendQuery);
    GetStops query = position;
    ServerProcess server = cluster.drawServer();
    server.thread.execute(
        () ->
            server.shard.submitQuery(
                Query.newBuilder().setAllowStale(true).setGetStops(query).build(),
                result -> {
                  if (result.hasStops() && query.equals(position)) {
                    applyPage(result.getStops());
                  }
                }));
  }

  private void applyPage(StopPage page) {
    boolean readsAll = page.getHasGap() || !position.hasAfterIndex();
    waits.removeIf(
        wait ->
            (readsAll || !Collections.disjoint(wait.slots(), page.getTaskSlotsList()))
                && wait.hasEnded().getAsBoolean());
    position = GetStops.newBuilder().setAfterIndex(page.getLastIndex()).build();
  }
}
