# A failed upgrade could not go back, and nothing ran

Found by a model that followed public reports of faults in other systems.

## How it showed

A service user had port 443 by `setcap`. The new program lacked the capability, and failed to start. So did the copy of the old one, and `levee up` ended. On a `noexec` mount the copy could not run at all.

## Cause

Going back ran a copy of the old program in the network's directory, which has neither the file's capabilities nor its file system. A failure to read the certificate came before the point from which a start went back.

## Fix

The supervisor hands its successor an open descriptor of its own file, and going back runs that. The trial also fails if the new program may not open a port, so that nothing stops. That holds for an upgrade from 0.5.0 too, which hands over no descriptor.

## Cost

One more field in the handover. The old program's file keeps its disk space until the supervisor ends.

## Still open

A supervisor that passes its trial and then crashes does not go back. Nothing of the old program is left running by then. A watchdog would have to be another process, and a service manager ends those when the supervisor dies. Keeping the old program as the parent was [turned down](../upgrade-together.md), since each upgrade would add one. Nothing stored is lost: install the old program, and start it.

## Tests

`TestAFailedUpgradeGoesBackThoughTheCopyOfTheProgramCannotRun`, `TestAProgramThatMayNotOpenThePortFailsItsTrial` and `TestKnownIssueASupervisorThatCrashesAfterItsTrialDoesNotGoBack`.
