# Settling the calls that a failed region had open

## Problem

About 10,000 calls are open when a region fails at peak load, and the peak call delay leaves them out. The report now has their [exposed call delay](../docs/measurement.md#figures).
Its target with `auto` and deduplication is a p50 of 1 s and a p99 of 2.5 s.

A new leader [paced these calls](takeover-priorities.md) with a quota of 1 + t² a round for each provider, t seconds into its term. That takes 3.5 s for the 600 calls that a shard has at one provider.
It was chosen when the survivors lacked the CPU for more.

## Options

The scenario is [that of the takeover](takeover.md#the-port): about 500 exposed calls in one shard, which is 40% of a shard's at peak. Times are in ms, for seeds 1, 2 and 3. No run had a 429 reply to a status query.

| Option | p50 with deduplication | p99 with deduplication | p99 of all | Kept |
|---|---|---|---|---|
| None | 940; 1,140; 881 | 2,894; 3,277; 2,972 | 4,143; 4,559; 4,436 |  |
| A lease of 400 ms | 886; 1,048; 987 | 3,095; 3,076; 3,037 | 4,329; 4,235; 4,424 | Yes |
| And no backoff after a change of ownership | 1,177; 1,294; 1,091 | 3,074; 3,172; 3,357 | 4,141; 4,153; 3,369 | No |
| **And a quota of 1 + 32 t** | 380; 225; 344 | 3,111; 2,943; 1,543 | 4,743; 3,961; 3,965 | Yes |
| And owners start early | 552; 352; 285 | 1,503; 2,613; 3,015 | 4,141; 4,153; 4,239 | Yes |
| And permits follow the expiry (A) | 169; 269; 235 | 1,694; 1,642; 2,851 | 4,235; 3,283; 4,207 | Yes |
| A, and `auto` resends after "in progress"; one run | 286 | 1,727 | 4,104 | No |
| A, and `auto` resends before any query after a takeover (B) | 154; 251; 253 | 2,202; 2,503; 2,632 | 4,284; 4,231; 4,272 | No |
| B, and "in progress" is queried again within an eighth of the call's age | 209; 195; 363 | 1,164; 2,927; 3,525 | 3,107; 3,873; 4,674 | No |

The quota is the gain. The guess that waiting for queries and their backoff made the tail was not confirmed: the cap admits few queries, so `auto` already resends most calls,
and the simulated providers answer a resend as soon as the first attempt ends.

## What remains

The p50 meets its target, and the p99 met it in two of three runs of A. With 400 samples the p99 is the fourth highest, so it varies widely.

The tail probably belongs to the provider without deduplication, whose calls need a query. Region a also coordinated the rate limits, and a new coordinator raises no share for 2.6 s.
A deduplicated call with a parallel call at that provider waits for it too. Neither cause was isolated.

The faster quota moves about a second of a shard's normal work into the first second of its term. Its effect on the peak call delay at full size is not measured.
