# K19: mistyped or empty values selected everything or nothing

**Found by** the stress tester and a trial as a new user.

**How it showed.** `effect list --provider` with a misspelled name printed an empty list. `?label=` matched every task, `GET /v1/tasks/` returned the
listing, and the CLI kept only the last of two equal JSON keys.

**Cause.** The provider filter was only compared with effects. Empty query values were dropped. The router ignores a trailing slash, which also turned
an empty signal ID into none. The CLI reads JSON into a tree.

**Fix.** A complete, empty listing for a provider that is not configured gets 404. An empty label gets 400, and an API path that ends with a slash
404. The CLI refuses a repeated key. It also encodes the IDs `.` and `..` as the server expects them, a part of K39.

**Rejected.** Checking the name before the listing would hide the unresolved effects of a removed provider. Empty `state`, `type` and `provider` still
mean no filter, because the manual writes them that way.

**Test.** `ListingFilterTest`, and `refusesJsonWithARepeatedKey` and `addressesATaskWhoseIdIsADotSegment` in `ClientCommandsTest`.

**Cost.** Such requests used to succeed.
