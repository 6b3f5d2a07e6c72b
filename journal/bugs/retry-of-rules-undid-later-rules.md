# A command's own retry undid another operator's rules

**Who found it.** A model that tested the product's guards, on real processes. A model that read the code saw the same in the calls for tokens.

**How it showed.** One operator applied a limit of 900 kPa by mistake, and the reply was lost. A second saw it and applied 90 kPa. The first command then asked the other replica, and 900 kPa was back. Both had status 0. A slow `levee tokens revoke` was logged twice, and could end a token that had been added again.

**Cause.** The servers know a repeat by its `request_id`, and the Go client sent none with rules, tokens or a sensor's revocation. Its test listed the calls by hand, and lacked those four.

A second cause needs a partition. A replica that has not heard of the first try cannot know the repeat, and signs it with a later date. When the two met, that try counted.

**Fix.**

- Every call that takes a note sends an id. If rules or a token's revocation fail in a way that leaves the outcome open, the error names the id, and those two commands take `--request-id` as the others do.
- Of several revisions with one request's rules, only the first counts. That is decided from the set of revisions, so it holds whichever process signed what.

A token's revocation that two parted replicas each signed still counts twice, since no lock-out is undone.

**Cost.** Rules have a new stored field, `Once`, which 0.5.0 ignores. Without it an upgrade could change the rules in force, since 0.4.0 carried out every use of an id.

**Tests.** `TestEveryChangeIsRetriedAsTheSameRequest`, which finds the client's calls by reflection, `TestRulesThatMayHaveBeenAppliedNameTheirRequest` and `TestASecondTryAtAProcessThatMissedTheFirstUndoesNoLaterRules`.
