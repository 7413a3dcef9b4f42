# Ten times the load on separate machines

**Questions.** One machine of 32 cores holds about 30,000 calls/s, and its regions share a disk, so only separate machines can answer these:

1. Do 12 servers of 8 cores carry the main job at 100,000 calls/s through a region's power loss, its return and the next region's isolation? If not, what limits them?
2. Does a call cost more on 12 or 36 servers than on 3 of the same machines, at the same load for each, and in which threads?
3. Do 36 servers carry 300,000 calls/s and 4 million live tasks through a loss and a return?

The smallest cluster for the first two has 12 servers, 8 load generators and a machine for the checker.

The first cluster answered 2 and showed what to fix. The second checks the fix on 12 servers, and then grows to 36 servers and 24 generators for question 3.
