package dev.baton.core.port;

/** A read has reached {@link MissingRecords}. A scan has visited the records before them. */
public final class MissingRecordsException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient MissingRecords records;

  /** Has no stack trace, because the lookup of each start can cause it. */
  public MissingRecordsException(MissingRecords records) {
    super(
        "The archive of finished tasks is still being copied",
        /* cause= */ null,
        /* enableSuppression= */ false,
        /* writableStackTrace= */ false);
    this.records = records;
  }

  public MissingRecords getRecords() {
    return records;
  }
}
