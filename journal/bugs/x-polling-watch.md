# `--watch` left a label standing for 16 s

**How it showed.** A watch with `--from` is polled. With every server hung, it said nothing for 16 s after `complete`. A model tester of the clients found it, on real processes.

**Cause.** Nothing timed the label while a poll waited.

**Fix.** A poll that takes as long as a stream's label lasts says so, and goes on waiting.

**Cost.** A query that is merely that slow gets the notice too.

**Tests.** `TestAWatchThatPollsSaysSoWhileTheServerHangs`.
