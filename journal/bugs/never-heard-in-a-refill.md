# In a refill, `latest` said that silent sensors were never heard

**Found by** a model that tested history and its figures.

**How it showed.** With a new control disk the reply was `gaps-explained`, and six long-silent sensors had no last reading.

**Cause.** The label asked only whether the window was unread. A last reading can lie anywhere before it.

**Fix.** A part of `latest` is `unavailable` while a silent sensor that can be in it has no word after the unread history.

Once the last reading has expired, a new disk cannot tell whether there was one. So the words are now "no reading on record".

**Cost.** Near a long-dead sensor that lasts until the refill has gone back to its last reading.

**Tests.** `TestTheLatestReadingsAreUnavailableWhileASilentSensorsLastMayBeUnread`.

The cost breaks the promise that `latest` has its query's label: `TestKnownIssueLatestLacksItsQuerysLabelInARefill`.

**Tried.** Without the rule the labels agree, and the part is `gaps-explained`, which is the first bug again. It was undone.
A new field that marks such a part was not built. A program for 0.5.0 would not read it, and takes a null time for "never heard". A refusal would keep back every other subregion's readings too.
