# A command that was given as root stopped a service user's network

Found by a model that followed public reports of faults in other systems.

**How it showed.** After `sudo levee grow` or `rekey` the network stopped, and in some runs could not start again. After `sudo levee backup` every upgrade failed.

**Cause.** The command replaced files, and made locks, that only root could read.

**Fix.** A file that root writes goes to the owner of the one that it replaces, or else of its folder. So do the locks and folders that a command makes in a network's directory. `levee up` refuses root where another user ran the stores last.

`levee load` was missed at first, and left a folder in which the user could record nothing.

To refuse every command would have been shorter, but would have ended nightly backups that run as root.

**Cost.** To run such a network as root from then on, first give it to root with `chown`.

**Test.** `TestACommandThatIsGivenAsRootLeavesTheNetworkToItsUser`.
