# A stream kept a stretch's old subregions

**How it showed.** A model tester asked what else the restart for a setting had done. It had ended every stream. Without it, a stream that named a stretch went on saying `complete` for the old subregions, and would have sent nothing of a flood in a new one.

**Cause.** The name was resolved once. Only `--watch` looks it up again.

**Fix.** The stream ends when its names come to mean other subregions. Its id is then another query's, so the next stream says what was missed.

**Test.** `TestAStreamOfAStretchEndsWhenThatIsRedefined`.
