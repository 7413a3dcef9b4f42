# Listings over all shards

## Problem

Tasks and effects are spread over up to 1,024 shards, and each query costs a ReadIndex round trip. A listing is needed most during
an outage, with 30,000 unresolved effects, and its page token must work on any server.

## Options

These were compared by counting queries. Only the last was built.

| Option | Round trips for a page | Token | Drawback |
|---|---|---|---|
| One shard after another | Up to the shard count | One cursor | An empty list takes 24 round trips |
| A merge in time order | 1 | Every shard's cursor | Shards are ordered by hash slot, so it needs another index, written at every start |
| A window of 64 shards, each asked for its share of the page | 1 if items are spread evenly, at most 8 | At most 64 cursors | Items are sorted only within a page |

## Unreachable shards

Keeping an unreachable shard in the token would make a client's loop endless, so the page names it and later pages skip it.
At first any round without an answer failed the request. With more shards than the window, that discarded the items of earlier rounds
whenever only dead shards remained. Now only the first round fails the request, which sends the client to another server.

## Searching finished tasks

A filter that matched few tasks scanned every finished one, and a day at peak load leaves 170 million. Finished tasks now have one index entry for
each label, and one if they failed or were cancelled. An entry's key ends with the task's archive key, so cursors and page tokens are unchanged.
Types and the state `completed` are not indexed, because that would add a put and a delete for every task.
