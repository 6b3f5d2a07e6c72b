# The console gave a followed sensor's old state as its present one

**How it showed.** A page that was not live said of a followed sensor that it was "reporting", and "last heard 2 min ago". A model saw it while it mended a test of the console.

**Cause.** The sensor is looked up when the answer is drawn, and only a live answer is drawn again. The age beside its state went on counting, and "latest" stayed.

**Fix.** The line begins with when it was asked for, and how long ago that is. The state is in the past tense, and the last word has a time and no age.

**Cost.** None. The map's line is renewed every 3 s, and is as it was.

**Test.** The step *a followed sensor's state is dated* of `TestConsoleShowsNothingOldAsPresent`.
