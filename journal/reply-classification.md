Not shipped: this describes the code of commit 86bc872. The fixes that were taken from it have their own files, named by bug ID.

# Classifying replies on two routes

## Problem

An outcome reaches Baton as a call's direct reply, or as the stored reply in a status query's answer. The stored reply lacks the
method, the path and the headers, and its body is embedded in JSON. Declines were saved as successes when the body was an XML string
with JSON escapes, when it was absent, and when a plug-in looked at the path.

`StoredReplyPropertyTest` classifies one reply directly and in every form in which a provider can store it: 300 rule lists, 40 replies each,
six plug-ins. All six runs failed before the change.

## Options

| Option | Result |
|---|---|
| Give the status query the effect's request | Not built. It would decide rules with `method` or `path`, but the leader would read the request from the history for each query, and headers and the body's bytes would still be missing. It is the next step if users need such rules together with the standard format. |
| Call the plug-in with an empty method and path | The previous design. `path.equals("/soap") ? DECLINED : null` is a natural plug-in, and gives a wrong success. |
| A second method, `classifyPartialResponse`, that is unknown by default | Chosen. A plug-in that does not consider missing parts cannot save a wrong outcome. It also covers an omitted body, which a plug-in saw as empty. |

## The stored body

- An absent or null `body` was read as empty. It can also mean that the provider keeps no bodies, so it is now unreadable, except for 204 and 205.
- A string is either a JSON body or the text of another type. Both readings are classified and must agree. `body_contains` also searches
  a direct JSON string's decoded text; otherwise the two readings of an XML decline could disagree, and it would not settle.
- A provider can serialize the value again, so `body_contains: '"status": "failed"'` can match the direct reply only. Words survive
  serialization, and punctuation does not. Text is therefore decided if it is a plain phrase, or if one of its words is absent.
- Numbers were compared as text, so `0.00` and a stored `0` differed. They are compared by value.

The property then found a fault on the direct route. An undecidable rule with `declined_stored` over a default of `declined` gave unknown,
although the reply is a decline either way. It now gives `declined`.

## Examples

The examples listed failures and left the rest to the default, so each unlisted 200 was a success. They now list successes and end with a rule
that gives unknown. Replies that wait for a customer are `accepted`, not unknown: a resend would only fetch the same cached reply.

## Echoed credentials

Every reply was journaled in `ReportAttempt`, although apply uses only the status code of one that is not applied or unknown. Those now
lose their body and content type, whatever they contain. A saved outcome needs its body, so credentials are masked in it. Masking every configured header
was rejected: an account ID or a version in a header also occurs in results that tasks pass on. The gateway masks by name instead, and cannot
recognize a credential that the provider hashes, truncates or encodes again.
