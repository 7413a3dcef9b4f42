# K21: a slow server keeps its shards (open)

The stress tester limited one server to 2 of its 8 cores at full load. Its calls were up to 59 s late, and it kept or regained its shards.
`HandoverPlanner` has no rule for a server that is slow but makes progress. [N32](N32-server.md) covers only one that makes none for 15 s.

No fix was attempted. The unshipped code (86bc872) has one, which replaces the planner and cannot be separated from it. A smaller rule on call delays can move
shards in circles under general overload, and needs runs at full load. `HandoverPlannerTest.evacuatesServerWhoseCallsAloneAreLate` is expected to fail.
