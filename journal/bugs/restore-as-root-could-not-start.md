# A network that root had restored could not be started by its user

Found by a model that tried to break the fixes.

## How it showed

After `sudo levee restore` into the service user's empty directory, `levee up` ended with "permission denied". Shares that root wrote were the same.

## Cause

A file went to the owner of its folder, but the folders that were made on the way stayed root's, and so did the stores.

## Fix

Every folder that is made for a file goes to its parent's owner. A store that a restore fills, or that is copied into a share, goes to its folder's.

## Test

`TestACommandThatIsGivenAsRootLeavesTheNetworkToItsUser`, which runs only as root.
