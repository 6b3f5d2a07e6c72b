# A proof verified with a zero removed, added or made null

**How it showed.** With `"silent":0` taken out of a part, or a zero turned into `null`, `levee verify` exited with 0. The manual says that any change but reformatting fails. A model tester of the clients left it as a lead, and a test showed it.

**Cause.** The file and the signed answer were compared as decoded values, and the decoder takes an absent field or a null for zero.

**Fix.** The pass that checks a file's text also counts its values by field, nulls apart. The counts must be those of the signed answer.

**Cost.** Verifying writes the signed answer out and reads it once more. In a proof of version 1, the fields that the first release lacked are not counted, and must be zero as before.

**Test.** `TestAZeroThatWasRemovedAddedOrMadeNullIsRefused`.
