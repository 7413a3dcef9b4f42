This ships, merged with the console of 0.1.0: values whose refresh has failed also accept no input, and a poll is late only after 3 s plus twice its previous duration, because a large effect list takes longer than 3 s to load. The observations are from commit 86bc872.

# What the console knows, and what it offers

## Stale values

Left open on a region that had died, the overview showed an error above a green `healthy` for that region.

| Option | Result |
|---|---|
| Clear the page on an error | Rejected. It removes the servers' addresses and the last known state when they are needed most. |
| Fail over to another region's API from the page | Rejected. It needs CORS and a wider `connect-src`, and sends the token to other origins. |
| Mark values when a request fails | Not enough. A host that has lost power resets no connection, so the request fails only after 15 s. |
| Mark them when a request fails or is pending for 3 s | Chosen. Each poll names its elements, so without a quorum the counts turn gray while the server's own view stays current. |

A stale badge reads "was healthy", so that colour is not the only signal. The first version did that in the timeline too, which gave "was 3 → 7" for an
immutable event. The timeline now only turns gray.

## Roles

A table of roles in JavaScript would be a third copy beside the routes and `openapi.json`. `AuthorizationTest` already checks that those two agree, so the console
reads `x-roles` from `openapi.json`, and needs only the token's roles from the new `GET /v1/token`.

## Tasks without a worker

A group's task count includes suspended tasks, and terminated ones with a listed effect. Those of a retired version would keep the warning up although no
worker can help them. The summary counts the runnable tasks of groups without an owner instead, which costs one pass over the groups and no new state.
A sleeping task is counted only once it wakes.

## Actions and refreshes

An action used to build its view again. That dropped the selection after a failed dialog, and returned a table to its first page. Keeping both in the URL, as the filters are, does not work for a selection of 30,000 keys.
An action now only wakes the view's polls. The selection is cleared after a success, and otherwise loses just the effects that have left the list.

The task list was read once and named its time, which nobody reads during an incident. It is now polled like every other view, from the first page up to the number of tasks that the user has loaded.

A pending call has no `attempt_count`, because a first permit writes no event. So the console cannot tell an open call from one that waits, and its two texts about a pause and its warning before `succeeded` are worded to be true of both.
