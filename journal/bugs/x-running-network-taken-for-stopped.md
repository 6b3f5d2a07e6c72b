# A rotation took a running network for a stopped one, and locked nobody out

**How it showed.** With the authority's `cluster.json` gone or torn, `levee tokens rotate` and `levee rekey` exited with 0, and said that the change would take effect at the next start. It never did. On one machine the same happened while `levee up` was starting. A model tester of the operator's tools found both, on real processes.

**Cause.** Any failure to read that file meant that the network was stopped.

**Fix.** Only a network of one machine can be taken for stopped, and only if its directory's lock is free once the change is on disk. A model tester of the fix rotated from a copy, whose lock is always free. So the lock has the path that the network last ran in, and a directory elsewhere counts only if that is gone. The authority of several machines writes its `cluster.json` again if that cannot be read.

**What cannot be known.** A directory that has been copied is the same as one that has not. The command therefore claims no success while the network is not running there: it signs the change, prints any new token, and exits with 3.

**Cost.** A rotation during a start exits with 1, and needs `levee revisions publish`. A script that rotates or rekeys a stopped network must accept status 3.

**Tests.** `TestARotationMakesTheAuthoritysListOfServersAgain`, `TestANetworkThatIsStartingIsNotTakenForOneThatIsStopped` and `TestARotationIsNotConfirmedInADirectoryWhoseNetworkDoesNotRunThere`, on real processes.
