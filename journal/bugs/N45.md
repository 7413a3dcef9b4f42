# N45: interrupted copies started over

- **Found:** The tester of the server leads, on slow and failing links.
- **Cause:** A checkpoint's sender accepted only the next chunk index. A history was one reply with a timeout of 30 s, and failures were logged at DEBUG.
- **Fix:** The sender keeps its last 16 chunks. The receiver repeats a chunk up to 10 times, and shrinks its window after a failure. Histories are copied in pages of 2 MiB, and resume at the next event. A backfill that waits logs a warning every 30 s. Either side may be of the previous release.
- **Test:** Both cases of `InterruptedCopyTest` failed before the fix.
- **Cost:** About 8 MiB of heap for each open checkpoint. A download still starts over after a restart, or an outage of over 10 s.
