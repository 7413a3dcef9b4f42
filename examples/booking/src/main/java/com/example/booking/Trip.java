package com.example.booking;

import java.math.BigDecimal;

/** The input of a booking. */
public record Trip(String flight, String hotel, BigDecimal price, String cardToken, String email) {}
