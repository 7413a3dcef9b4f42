# N44: Unreadable files were never replaced

The replication tester and the tester of server leads injected EIO. A store file failed at every read, and a log segment made every start exit.

**Cause.** Only checksum failures and missing files counted as damage.

**Fix.** A read of a store file that fails with EIO deletes the store, which is then copied from a peer. An unreadable segment ends the log at
recovery. A failed write or sync deletes nothing.

**Test.** `StoreExceptionTest`, which uses messages in the format of RocksDB and no real fault, and
`LogDamageTest.requiresRejoinWithUnreadableSegment`. Each fails once its part of the fix is reverted.

**Cost.** A transient read error causes a copy too.
