package com.example.booking;

/** The result of a booking. */
public record Confirmation(String ticket, String reservation, String payment) {}
