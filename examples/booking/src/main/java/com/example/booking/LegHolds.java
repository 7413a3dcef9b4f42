package com.example.booking;

/** The result of {@link HoldLeg}, and the answer to a {@link LegChange}. */
public record LegHolds(String seat, String room) {}
