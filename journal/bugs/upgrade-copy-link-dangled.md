# The link to an upgrade's copy on another disk dangled

Found by a model that tried to break the fixes.

## How it showed

With `data` a link to another disk, `levee restore` refused `before-upgrade` once the process had moved, or the directory had been renamed. `--discard-copies` left the copy.

## Cause

The link to the copy was an absolute path through `ROLE/N/data`.

## Fix

The link passes through no other link. It is relative if it leads to a mount point in the directory, since that follows a rename. A move leaves such a copy alone. The cost is that `before-upgrade` with a relative link must be copied with `rsync -aL`, as the runbook says, and not moved by itself.

## Test

`TestTheCopyOfAStoreOnItsOwnDiskOutlastsAMoveAndARename`. No test has a mount point.
