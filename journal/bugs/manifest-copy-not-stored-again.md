# Status names a manifest copy that does not exist

Case `manifest-copy-not-stored-again`, found by an independent model tester of the backup tools.

**Symptom.** An operator moved the owner's copy over a lost manifest. When that was lost again, status named the same copy, which was never stored.

**Cause.** The owner remembered having stored that key, even after the repair.

**Fix.** A repair clears it, which costs one PUT for each further loss.

**Test.** `TestOwnerSavesManifestAgainAfterItsCopyWasMoved`.
