# A repeat from another login undid later rules

Found by a model that tried to break the fixes.

## How it showed

Rules got status 3 in a storage outage, and others were applied after it. The next shift repeated the first command with its `--request-id`, which put the first rules back with status 0. So did adding a comment.

## Cause

Two actions were one request only if their `by` and `comment` were the same too. That was written in three places.

## Fix

One function says what a request is: its id, verb and subject. Rules, tokens, orders to sensors, answers to alarms, kept answers and the operator log all go by it. A note's text counts too, since dropping a note with other words would lose them.

The cost is that the log shows only the first try's name and comment.

## Test

`TestARequestIsKnownWhateverItsLoginOrComment` and `TestAFirstTryIsFoundWhateverTheLoginOrCommentOfItsRepeat`.
