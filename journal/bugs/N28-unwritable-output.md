# N28: the CLI exited with 0 when it could not write its output

**Found by** the server tester.

**How it showed.** `task status --json > /dev/full` succeeded without a message.

**Cause.** `PrintWriter` keeps an I/O error to itself.

**Fix.** Every command ends with `checkError`, and exits with 1 and a message.

**Test.** `ClientCommandsTest.failsIfItsOutputCannotBeWritten`.

**Cost.** A command whose pipe is closed early also exits with 1.
