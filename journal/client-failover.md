# Client failover

**Problem.** A lost region is silent, so a client must move on after about 2 s. An overloaded server looks the same.

The first client cancelled an attempt at that point, with a timeout that grew in each round. In a run of the booking fault
test on a machine that was short of CPU, status reads timed out at both surviving servers for 30 s. Cancelling closes the
connection, so each retry cost those servers a new connection and discarded the work that they had done.

An attempt now stays open while the next server is tried, with at most one open at each server, and the first definite reply
wins. In the next run on that machine, at a load average of 21 to 42, the client did receive the servers' replies. The run
still failed, because they were `NO_QUORUM`: the two survivors kept losing their leaders.
