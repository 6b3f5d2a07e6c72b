# A watch kept a stretch's old subregions

**How it showed.** A model tester of the clients widened a stretch while a watch of it ran. The new part flooded, and the watch said `complete` and printed nothing.

**Cause.** The name was resolved once, and the stream was asked for by numbers.

**Fix.** A watch that names a stretch looks it up every 5 s. On a change it says so, begins again, and gives one `MISSED` from its own beginning, since the new stream knows nothing of the old one's gaps. It ends with an error if the name is gone.

**Cost.** One small request every 5 s. While replicas take up the change in turn, the watch may begin again more than once.

**Test.** `TestAWatchFollowsAStretchThatIsRedefinedAndEndsWhenItIsGone`.
