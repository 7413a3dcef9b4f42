# A torn MANIFEST recovered only some column families of a flush

- **Symptom:** after a torn write, a store opened with one column family at a later flush than another. The applied index then covered tasks that the store lacked, and the server answered 404 for them.
- **Cause:** an atomic flush appends one record for each family, and each record only counts those that follow it. RocksDB takes a header of zeros for preallocated space, and silently continues at
  the next block of 32 KiB. So if the append's sectors before a block's end are lost and the later ones are not, the remaining records form a valid group.
- **Measured:** one append of about 400 bytes, with the block's end at each of 405 offsets, before the fix.

  | Damage | Previous flush | New flush | Reported as corrupt | Mixed, without an error |
  |---|---|---|---|---|
  | Truncated at the block's end | 405 | 0 | 0 | 0 |
  | Zeros after the block's end | 405 | 0 | 0 | 0 |
  | Zeros before the block's end | 7 | 7 | 368 | 23 |

- **Fix, first part:** before every open, `ManifestRepair` verifies the records' checksums. It truncates at the first invalid record if a sector of it holds only zeros. The store then opens at the previous flush,
  so a power loss on all three replicas does not delete it. This replaces the retry of [T-torn-manifest](T-torn-manifest.md), which never ran here because the open succeeded.
- **Fix, second part:** each batch writes its number into every column family, and a store whose numbers differ is corrupt. That does not depend on the MANIFEST's format or on the kind of damage.
- **Test:** `TornManifestTest` tears an append in five ways at each record boundary, and shows the second part on a store that RocksDB alone has recovered.
- **Cost:** six puts for each batch, and a flush writes a file in every family. A disk that zeroes a synced sector yields an older store or a corrupt one. A store that is behind its snapshot is copied again.
- **Not covered:** a store that 0.1.0 has already opened in a mixed state, because it has no batch numbers.
