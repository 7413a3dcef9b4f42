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

The faster quota moves about a second of a shard's normal work into the first second of its term.

## The tail

The p99 still missed its target in most crashes of region a, and met it in isolations of region b. Region a led shard 0, and so coordinated the rate limits. A deduplicated call's successor can also wait for a parallel call at the
provider without deduplication, which only a status query settles. Three changes were measured together:

- [Three coordinators](cluster-rate-limits.md#three-coordinators), so that two thirds of the cap remain.
- Calls that cannot be resent are queried oldest first. Newest first spent the first second's budget on calls that were in progress or never sent.
- A call in progress is queried again after a sixth of its age, and at least 200 ms. The exponential backoff reached 3 s after five answers.

At 6,000 calls/s on 2 cores a region, with caps of 125 queries a second. Times are p50/p99 in ms. The later build also has other changes to the workers.

| Fault | Before: all | Before: with deduplication | After, one run: all | After: with deduplication |
|---|---|---|---|---|
| Crash of a | 428/4,522; 471/4,057 | 341/3,484; 398/2,937 | 647/2,640 | 571/2,047 |
| Isolation of b | 617/2,010; 480/1,949 | 567/1,974; 414/1,518 | 679/2,697 | 610/2,038 |

Every region's failure now costs a third of the cap for 2.6 s, instead of one region's costing most of it, so the isolation of b got worse. No query got a 429.

Four faults at full size then had a p50/p99 with deduplication of 818/2,454, 695/2,249, 694/2,204 and 697/2,525 ms, against 781/2,382 and 797/3,613 before, and a later build 833/2,484 and 607/2,558. So the p99 is at its target, not below it.
What remains is the cap at the provider without deduplication, whose 1,000 calls need over 2 s, and the survivors' saturated cores.
A share now also starts with its burst of a quarter, which raises the first half second's simulated queries from 130 to 240. That was not measured on a cluster by itself.
