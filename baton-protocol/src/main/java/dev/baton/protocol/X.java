package dev.baton.protocol;
public final class X { public static long get(String n, long d) { return Long.getLong("x."+n, d); } }
