# A failed add named every possible cause

Found by an independent model tester of an application.

**Symptom.** A value that is no integer, a sum out of bounds and a failed condition all gave one message.

**Cause.** The message was derived from the request alone, because the log's rejection has only the operation's index.

**Fix.** The reply to the attempt that is rejected names the cause, but no stored value, since its token may lack `read`. A repeat gets the same code and index with the general message.
Storing the cause would need new formats of the log entry and of the tables' request IDs, for the text of a rare reply.

**Test.** `TestOperationsThroughHTTPAndCommands`.
