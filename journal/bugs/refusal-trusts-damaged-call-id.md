# The refusal of a large frame trusted an unverified call ID

Found by a model that read the code, and shown by a test of the transport.

**Symptom.** A node without memory for a large frame answered `buffer_full` to the call ID at its start, and never verified the checksum. TypeScript numbers
its calls in sequence, so one flipped bit could report another, applied write as not applied.

**Cause.** The refusal preceded the frame's end, and the rest was dropped unread.

**Fix.** With checksums, the node computes one over the parts that it drops. It then sends the refusal, or closes the connection.

**Cost.** Without TLS, this refusal comes only after the upload.

**Tests.** `TestRefusalNeedsAnIntactFrame`, `TestChecksumVerifierTakesPartsOfAnySize`.
