package com.example.booking;

import java.io.IOException;

/** The company's own record of sales, which a worker writes directly. */
interface Ledger {
  /** Saves one entry for {@code entryKey}, however often it is called. */
  void putEntry(String bookingId, String entryKey, String text) throws IOException;
}
