package dev.baton.sdk;

import com.google.protobuf.ByteString;

/** As the type of an input, body, reply or signal: the bytes, without parsing or validation. */
public record JsonPayload(ByteString bytes) {}
