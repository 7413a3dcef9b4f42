package com.example.booking;

import dev.baton.sdk.BatonClient;
import dev.baton.sdk.ClusterEndpoint;
import dev.baton.sdk.Schedule;
import dev.baton.sdk.TaskContext;
import dev.baton.sdk.TaskDefinition;
import java.time.ZoneId;

/** Has the card provider settle the captured payments. A schedule starts it every night. */
public final class SettlePayments implements TaskDefinition<String, Receipt> {
  static final String TYPE = "settle-payments";
  static final Schedule NIGHTLY = Schedule.ofCron("30 2 * * *", ZoneId.of("Europe/Lisbon"));

  /** Saves the schedule. Running it again changes nothing. */
  public static void main(String[] serverUrls) throws InterruptedException {
    try (var client = new BatonClient(ClusterEndpoint.of(serverUrls))) {
      client.putSchedule("nightly-settlement", NIGHTLY, TYPE, "EUR");
    }
  }

  @Override
  public Receipt run(TaskContext context, String currency) {
    return context.runEffect(
        "settle", new ProviderRequests(context.getTaskId()).settlePayments(currency));
  }
}
