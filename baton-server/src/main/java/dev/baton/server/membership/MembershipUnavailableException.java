package dev.baton.server.membership;

import dev.baton.protocol.ResultCode;

/** The shard that holds the membership did not confirm a read or a change. */
public final class MembershipUnavailableException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final ResultCode code;

  MembershipUnavailableException(ResultCode code, String message) {
    super(message);
    this.code = code;
  }

  public ResultCode getCode() {
    return code;
  }
}
