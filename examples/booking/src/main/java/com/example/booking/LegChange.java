package com.example.booking;

import static java.util.Objects.requireNonNull;

/** A customer's update: replace the leg at {@code index}. */
public record LegChange(int index, Leg leg) {
  public LegChange {
    requireNonNull(leg, "leg");
  }
}
