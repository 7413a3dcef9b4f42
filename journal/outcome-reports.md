Not shipped: this describes the code of commit 86bc872. The fixes that were taken from it have their own files, named by bug ID.

# Repeated outcomes, accepted effects and what waits for an operator

## A second outcome with another reply

`effect resolve` printed `SAVED true` for a second body and dropped it, because apply compares only the outcome and never reads
the history.

| Option | Verdict |
|---|---|
| Store a digest of each reply for apply to compare | One more index write for each successful call, and none exists for outcomes that format 3 saved. |
| The server reads the saved reply, then proposes | Two concurrent requests both see an open step, and the second is still told `saved`. |
| The server proposes, and compares only after `DUPLICATE` | Chosen. A saved reply never changes, so no race remains. The search for the key has usually returned it already. |

The first version bounded the returned bodies by 2 MiB divided by the number of keys. A request of a few bytes could then load
2 MiB outside the API's memory budget, so the bound is now four times the supplied body plus 1 KiB. A saved JSON body with more
whitespace than that is reported as different, which errs towards "not saved".

409 for every differing reply would refuse each webhook that confirms a synchronous 200, and senders repeat refused webhooks.
That case answers 200 with `saved: false`.

## A decline after the provider's own success

A successful call leaves no index record, so apply had no step name, provider or key to list. These never change, so the
contradicting command carries them (`EffectIdentity`). The successful call gains no write, and entries of format 3 lack the field
and keep their result.

A late acceptance conflicts only with `not_applied`. A webhook can overtake the 202 that announces it, so an acceptance after
`succeeded` or `declined` is normal.

## Overdue accepted effects

Moving the record to the state `unresolved` would have made it eligible for a resend at a provider that deduplicates. It stays
`accepted` and gains a flag, which only listings and events read. The timeout travels in the attempt's result, so it is journaled.
Records of format 3 use the default, counted from their scheduling. The default of 10 minutes plus the alert's 10 stays below the
40 minutes of the longest booking; it is a choice, not a measurement.

## `cluster status`

Counts in the servers' status exchange would need no quorum, but lag and vanish during a change of leader. The command instead reads
the shards' summaries, and skips them when a shard has no leader. Its exit code still means availability, because rolling restarts
wait for it.

## Misspelled filters

Providers are a closed set: the configured ones, and those that still have listed effects. The API refuses any other. Task types
are declared nowhere, and a program may list a type before its first task exists, so the API accepts any. `task list` checks an
empty result against the workers and the retained tasks. Labels are free text and are not checked.
