# K32: Lookups reloaded whole filters

A measurement on one large store showed 1 GB/s of reads on the shard threads.

**Cause.** `max_open_files` was 128, so lookups in a larger store reopened its files.

**Fix.** The number of open files is unlimited.

**Test.** `StoreResourcesTest` checks the setting, and fails with 128. The read rate was not measured again.

**Cost.** One file descriptor for each store file. The systemd unit allows 262,144.
