package com.example.booking;

import java.math.BigDecimal;
import java.util.List;

/** The input of a booking. */
public record Trip(List<Leg> legs, BigDecimal price, String cardToken, String email) {}
