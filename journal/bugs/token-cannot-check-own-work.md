# A token with one verb could not finish its command

Found by running each command with tokens of one verb.

**Symptom.** With `--allow write`, `qshard import` stored all lines and then exited with 1, as incomplete. With `--allow delete-account`, `delete-account --wait-erased` deleted and then failed.

**Cause.** The check for losses and the check of an erasure both needed `read`. So a service that only erases accounts had to be able to read them.

**Fix.** `write` permits the stream of losses, which name no account. `delete-account` permits the check of an erasure within its scope.

`qshard token create` also kept only the last of several `--accounts` or `--collections`, and took the `*` that `token list` prints as part of a prefix. It now joins the collections, and refuses the other two.

**Tests.** `TestTokenWithOneVerbCanCheckItsOwnWork` and `TestBadArgumentsNameTheCause`.
