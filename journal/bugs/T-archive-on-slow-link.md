# T-archive-on-slow-link: a replaced server gives up its archive on a very slow link (open)

**Found by** one independent fault test, with links of 200 KB/s that buffer 4 MiB, on saturated cores. All three shards logged `No peer supplies the archive` although both peers were up,
and none was restored within 120 s. No reply was wrong, and at 3 MB/s the copy worked.

**Cause,** not confirmed: probes time out after 2 s behind bulk responses of 2 MiB, and 30 s without an answer discard the [partial archive](../partial-archive.md).

**Fix.** None was tried. Smaller batches after a timeout would keep the link's queue short. No test shows the bug.
