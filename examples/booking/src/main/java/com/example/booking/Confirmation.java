package com.example.booking;

import java.util.List;

/** The result of a booking. */
public record Confirmation(String ticket, List<LegHolds> legs, String payment) {}
