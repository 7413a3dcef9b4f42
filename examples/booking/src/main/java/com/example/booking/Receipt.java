package com.example.booking;

/** A provider's reply to a successful call. */
public record Receipt(String reference) {}
