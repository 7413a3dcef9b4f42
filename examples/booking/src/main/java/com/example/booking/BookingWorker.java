package com.example.booking;

import dev.baton.sdk.BatonWorker;
import dev.baton.sdk.ClusterEndpoint;
import dev.baton.sdk.TaskDefinition;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Function;

/** The worker process. SIGTERM moves its bookings to other workers. */
public final class BookingWorker {
  private BookingWorker() {}

  public static void main(String[] arguments) throws InterruptedException {
    runWorker(arguments, BookTrip::new);
  }

  static void runWorker(String[] arguments, Function<Ledger, TaskDefinition<Trip, ?>> factory)
      throws InterruptedException {
    if (arguments.length < 3) {
      System.err.println("Usage: BookingWorker REGION LEDGER_DIRECTORY SERVER_URL...");
      System.exit(2);
    }
    var endpoint = ClusterEndpoint.of(Arrays.copyOfRange(arguments, 2, arguments.length));
    BatonWorker.builder(endpoint, arguments[0])
        .registerTaskType(
            BookTrip.TYPE, 1, Trip.class, factory.apply(new FileLedger(Path.of(arguments[1]))))
        .registerTaskType(HoldLeg.TYPE, 1, Leg.class, new HoldLeg())
        .registerTaskType(SettlePayments.TYPE, 1, String.class, new SettlePayments())
        .start()
        .runUntilShutdown();
  }
}
