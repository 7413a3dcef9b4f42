# Exception messages in reasons and logs

**Problem.** Only the messages of the JDK and of Jackson were redacted. PostgreSQL's message for a violated constraint put a passport number into a task's reason and the worker's log.

| Option | Why not |
|---|---|
| Add database drivers to the list | Any library, and any task code, can quote a value |
| Remove the task's payload values from the message | A waiting task does not retain them, and a message may have them truncated or reformatted |
| **Keep only the messages of the SDK, of the JVM's resource errors and of `TaskFailedException`** | Chosen |

A reason has each exception's type, the frame that threw it and an `SQLException`'s codes, and the log has the stack trace. A suspension saves the messages in the event's payload field,
so roles and payload deletion apply to them without further code.

**Limit.** The message of a `TaskFailedException` is the reason that the code declares. Only the messages of its causes are removed from it.
