# A long CSV answer that ended with its token could be parsed

**Found** by the drill `long-answers`, with seed 72011.

**Seen.** The connection broke, as it should, but the text that had come read as a whole CSV file.

**Cause.** Since a token is checked before each piece, the last words, at which parsers fail, were refused too.

**Fix.** Those words are sent unchecked.

**Cost.** None.

**Test.** `TestALongAnswerThatEndsWithItsTokenDoesNotParse`.
