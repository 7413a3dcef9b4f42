package com.example.booking;

import static java.util.Objects.requireNonNull;

/** One flight of a trip, and the hotel at its destination. */
public record Leg(String flight, String hotel) {
  /** An update with such a value is rejected before the booking's code sees it. */
  public Leg {
    requireNonNull(flight, "flight");
    requireNonNull(hotel, "hotel");
  }
}
