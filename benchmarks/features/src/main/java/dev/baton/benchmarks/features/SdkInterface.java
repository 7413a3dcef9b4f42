package dev.baton.benchmarks.features;

import com.google.protobuf.ByteString;
import dev.baton.sdk.BatonClient;
import dev.baton.sdk.JsonPayload;
import dev.baton.sdk.Schedule;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;

/** Calls the first server through {@link BatonClient}. */
final class SdkInterface implements UserInterface.Client, UserInterface.Repairer, AutoCloseable {
  private final BatonClient client;

  SdkInterface(LocalCluster cluster) throws IOException {
    client = new BatonClient(cluster.createEndpoint("operator"));
  }

  @Override
  public String getName() {
    return "SDK";
  }

  @Override
  public void startPlan(String taskId, String plan) throws InterruptedException {
    client.startTask(taskId, "plan", new JsonPayload(ByteString.copyFromUtf8(plan)));
  }

  @Override
  public void signalTask(String taskId, String signalName, String value)
      throws InterruptedException {
    client.signalTask(taskId, signalName, new JsonPayload(ByteString.copyFromUtf8(value)));
  }

  @Override
  public Map<String, TaskRead> getTaskReads() {
    return Map.of(
        "Status",
        (taskId, stepCount) ->
            UserInterface.checkCount(client.getStatus(taskId).steps().size(), stepCount));
  }

  @Override
  public String updateTask(String taskId, String updateName, String updateId, String value)
      throws Exception {
    var payload = new JsonPayload(ByteString.copyFromUtf8(value));
    return client
        .updateTask(taskId, updateName, updateId, payload, JsonPayload.class, Concurrency.TIMEOUT)
        .bytes()
        .toStringUtf8();
  }

  @Override
  public void putSchedule(String scheduleId, String cron) throws Exception {
    client.putSchedule(
        scheduleId, Schedule.ofCron(cron, ZoneOffset.UTC), "plan", Map.of("steps", List.of()));
  }

  @Override
  public void deleteSchedule(String scheduleId) throws Exception {
    client.deleteSchedule(scheduleId);
  }

  @Override
  public long countSchedules() throws Exception {
    return client.listSchedules().size();
  }

  @Override
  public void cancelTask(String taskId) throws InterruptedException {
    client.cancelTask(taskId);
  }

  @Override
  public void skipCompensation(String taskId, String stepName) throws InterruptedException {
    client.skipCompensation(taskId, stepName, "benchmark");
  }

  @Override
  public void resendEffect(String effectKey) throws InterruptedException {
    client.resendEffect(effectKey, 1, "benchmark");
  }

  @Override
  public void close() {
    client.close();
  }
}
