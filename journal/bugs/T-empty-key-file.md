# `effect resolve` succeeded without any key

**Found by** the client tester.

**How it showed.** An empty key file, as a failed pipeline leaves, gave exit code 0 and no output.

**Cause.** No batch was sent.

**Fix.** The command refuses it.

**Test.** `ClientCommandsTest.resolveRefusesAFileWithoutKeys`.

**Cost.** A script that may have no keys has to check for that.
