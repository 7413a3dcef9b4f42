# `make simulate` moved no replica

- **Found by:** a run of 100,000 seeds, which reported 0 replica moves.
- **Cause:** only negative seeds move replicas, and the default range started at 0. The counter was right, and `SimulationTest` has always run 200 negative seeds.
- **Fix:** half of the default range is negative.
- **Test:** `SimulationTest` asserts the number of moves. It now also asserts that seeds apply expiries, retries, terminations and provider pauses, and that a clock is wrong by over a year.
- **Cost:** none.
