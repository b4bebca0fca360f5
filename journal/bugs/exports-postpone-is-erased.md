# Exports postpone the confirmation of an erasure

Case `exports-postpone-is-erased`, found by an independent model tester of the storage engine.

**Symptom.** While another account had overlapping exports, `erased` stayed false although the bytes were gone.

**Cause.** Any replaced table that an export pinned stopped the erased index, even one written after the erasure.

**Fix.** A pinned table carries the index through which its last manifest was erased, and limits the erased index only to that. No cost is known.

**Test.** `TestLaterExportsDoNotPostponeCompletionOfErasure`.
