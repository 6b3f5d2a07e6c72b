# A repeated request brought a revoked token back

**How it showed.** A token was added with `sha256` and revoked. The first request was sent again, as by a job that never saw its reply, and the secret was good again. A repeated revocation likewise ended a later token of that name. A model tester of the operator's tools found it, on real processes.

**Cause.** A repeat was looked for only among the tokens that were still good. [The fix for other requests](x-repeated-request.md) had left tokens out.

**Fix.** Either repeat gets 409 if it would undo the later change. A second try that a replica took before it heard of the revocation is void once the two are joined.

**Cost.** To add a revoked secret again, with the same name and role, takes a new `request_id`. The client and the command make a new secret each time.

**Tests.** `TestARequestAboutATokenThatIsSentAgainUndoesNoLaterOne`, `TestASecondTryThatASideTookUnawaresBringsNoTokenBack`.

**A model tester of the clients** found the same, and two more of the kind. A repeated revocation was logged again. And a retirement that was repeated after its sensor had come back and died again excused the new silence, with no entry in the log.
A repeat now files the first try's own order again, and gets 409 if that no longer stands: `TestARetirementThatIsSentAgainExcusesNoLaterSilence`.

**Left as it is.** An `ack` and a `clear` that are both repeated show twice in the log. A replica that had not heard of the first tries may have acted on them, so hiding them could hide a change.

**A model tester of the fix** repeated a request whose secret the server makes. That gave the revoked name a new secret, and now gets 409 too.
