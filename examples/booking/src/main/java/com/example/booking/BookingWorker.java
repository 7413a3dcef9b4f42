package com.example.booking;

import dev.baton.sdk.BatonWorker;
import dev.baton.sdk.ClusterEndpoint;
import dev.baton.sdk.TaskDefinition;
import java.util.Arrays;

/** The worker process. SIGTERM moves its bookings to other workers. */
public final class BookingWorker {
  private BookingWorker() {}

  public static void main(String[] arguments) throws InterruptedException {
    runWorker(arguments, new BookTrip());
  }

  static void runWorker(String[] arguments, TaskDefinition<Trip, ?> definition)
      throws InterruptedException {
    if (arguments.length < 2) {
      System.err.println("Usage: BookingWorker REGION SERVER_URL...");
      System.exit(2);
    }
    var endpoint = ClusterEndpoint.of(Arrays.copyOfRange(arguments, 1, arguments.length));
    BatonWorker.builder(endpoint, arguments[0])
        .registerTaskType(BookTrip.TYPE, 1, Trip.class, definition)
        .start()
        .runUntilShutdown();
  }
}
