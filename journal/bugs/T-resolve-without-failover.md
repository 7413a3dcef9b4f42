# `effect resolve` never tried the next server

**Found by** the operator tester.

**How it showed.** With the first server cut off, every repetition printed `NO_QUORUM`, although the second server could save the outcome.

**Cause.** The bulk route answered 200 with a failure for each key, and a client treats 200 as final.

**Fix.** If every key lacks a quorum, the request gets 503 `NO_QUORUM`, like any other.

**Test.** `OperatorApiTest.refusesABulkResolutionWithoutAQuorumSoThatTheClientTriesAnotherServer`.

**Cost.** None.
