This ships, with the [partial archive](partial-archive.md) in place of the partial index. Hashed IDs begin with entry format 7 and have their own expiry queue, and the backfill keeps the 32 windows of [K7](bugs/K7.md). The figures were measured on 86bc872.

# Retained data

## Problem

Every peak run had kept 15 to 60 s. With the default retentions a region would hold 6.4 TB against a target of 3, and an ID took 190 bytes against 40.
Starts and expiries would wait for the disk on the shard's thread, and nothing checked data that nobody read.

All figures are from `benchmarks/datapath` or small programs on 2 busy cores. Sizes and read counts repeat, and CPU times vary by up to a factor of two.

## Compression

The workload's payloads of 1,000 bytes, compressed in groups. A chunk has about three. Times are µs for 2 KB, which is one call.

| Payloads in a group | Codec | Size | Compression | Decompression |
|---|---|---|---|---|
| 3 | LZ4 | 50% | 5.9 | 2.6 |
| 3 | Zstandard 1 | 32% | 9.0 | 4.4 |
| 3 | Zstandard 1 with a dictionary | 24% | 9.4 | 5.4 |
| 32 | LZ4 | 40% | 3.2 | 0.9 |
| 32 | Zstandard 1 | 23% | 3.9 | 1.9 |

Compressing each chunk would add 27 µs a call on the three shard threads, and more for status reads. A dictionary also holds payloads, which must be erased.
So a background thread compresses whole files in blocks of 16 KiB, once 4 GiB of newer ones exist. That took 758 MB to 206 MB in 2.3 s, or 7 µs a call on each replica.
The test's JSON repeats four items, so real payloads may compress less.

- **The threshold is in bytes, not time**, so a small store pays nothing and can still be erased in place.
- **Garbage becomes zeros, and blocks keep their original offsets.** One format then serves compression and collection, and an erasure copies the untouched blocks as they are.
- **A compressed block is not patched in place**, because a torn write would damage its other chunks. So deleting one old task rewrites about 13 files.

## The scrub

The first version read every chunk through its list. On compressed files that took 11.0 s for those 758 MB, against 1.0 s before compression, because each chunk decompresses a block.
Now the first chunk of a compressed file verifies all its blocks, and chunks are read singly only if that fails: 1.3 s. The price is that damage which precedes the compression is found only by a read.

Keys descend, because a shard at peak expires 2.5 MB/s, and expiry would overtake an ascending scan. Backfill had the same flaw, and now goes back in windows of 10 minutes.
An ascending pass still follows it, because a conflict moves a task to the end of the expiry queue.

A corrupt block of RocksDB still costs the shard's store. So the scrub runs only while a peer has every history.

## Remembered IDs

An expired task kept its ID twice, in its record and in the queue, and a digest of 32 bytes. Now both hold 12 bytes of the ID's SHA-256, and the record 6 bytes of the digest.
Entries of formats 3 to 6 write the old form, which expires as before. So does a task with an outcome from an operator or a webhook, which a gateway can contradict until the ID expires:
the old form names the instance whose records go with the ID. A cluster whose effects mostly end by webhook therefore saves nothing.

| Digest bytes | Last level | Bytes an ID in one sorted file | In a store that apply has just filled |
|---|---|---|---|
| 8 | LZ4 | 43.8 | 45.6, with 3 million IDs |
| 8 | Zstandard 1 | 40.2 | |
| 6 | Zstandard 1 | | 43.9, with 1 million IDs |
| 6, and one queue record for up to 64 IDs of one second | Zstandard 1 | | 40.4, with 1 million IDs |

That misses the target by 1%, and an ID expires up to a second late. A hash of 10 bytes would save 4 more, but refuse a new ID once in 400,000 years at peak.
A sweep in place of the queue would save about 12 bytes, and needs a rule for validity that is independent of each replica's sweep. It was not built.

## Reads on the shard's thread

`max_open_files` is unlimited, because the file size already bounds the count. Prefetch threads repeat apply's reads earlier: for a start when its entry is appended, and for the next 256 expiries
after each one. They change no result, so a prefetch that is dropped costs only time. These are the reads of table files by the applying thread for each task, from an empty block cache:

| IDs | Start | With prefetch | Expiry | With prefetch |
|---|---|---|---|---|
| 1 million | 0.40 | 0.00 | 2.17 | 0.00 |
| 3 million | 0.80 | 0.00 | 2.56 | 0.07 |

The benchmark gives each prefetch 500 ms, where a cluster gives a start one round trip. Filters pinned in memory would need no prefetch for starts, but over 3 GB at full size.
A prefetch parses each entry again, so it begins only when the index has 32 MiB.

## The disk reserve

Live tasks at peak still write an estimated 8 GB, and the reserve was 2 GiB. It now adds the size of the live tasks' histories, because they are half done on average.

The first version added what the disk had filled by in the last 10 minutes. That also counts the log's growth to its steady size, and other programs' files. At peak, with three servers
on one disk, it refused every start from 112 s on. No log said why, so a server now logs when it begins and ends such refusals.

## Labels

Labels are in the live headers, the archived tasks and, as hashes, the search index. A deletion left them in the files until RocksDB happened to compact those. Every 30 minutes a store in which
a label was deleted now compacts those three ranges, which leave out the remembered IDs. A saved flag spares a restart that work, and a cluster without labels does it only once.

One pass over 167,000 retained tasks and 1 million IDs took 3.1 s of CPU on a saturated machine, where the whole index of 61 MB is only a few files. At that rate for each byte, a full-size region with labels
needs about 25 minutes for a pass, or half a core on average, which leaves little of the hour. A column family for the labels alone would cost less, but needs a migration and another read for each finished task.

## A replaced server

A replica needed the whole index before it applied an entry. Copying 7.5 million keys between two stores took 11 s of CPU, so the 2.8 billion keys of a full region take about 70 minutes of CPU,
and 40 minutes at 50 MB/s. The target is 5 minutes. [Running tasks before the index has arrived](partial-index.md) was built for that, and does not ship.
