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

## A supervisor that crashes

One that passed its trial and then crashed was started again by its service, for ever. Nothing of the old program is running by then. A watchdog would have to be another process, and a service manager ends those when the supervisor dies. Keeping the old program as the parent was [turned down](../upgrade-together.md), since each upgrade would add one.

The new program now counts its own starts in `before-upgrade`, until one has ended without a crash. The third goes back, and `levee upgrade` then takes the other machines back. To go back after one would leave a machine behind for a power cut. This needs nothing of the old program, so it covers an upgrade from 0.5.0.

Something must start `levee up` again, as after any crash. That start has no descriptor, so it runs the copy, which fails on a `noexec` mount or a low port. A crash after the machine was ready is no failed start.

## A machine that went back while it was ordered to

A model that ran the tests in loops saw this once in nine runs. The new program failed on two machines, each of which goes back by itself. The command heard of the first and ordered the rest back, and the second hung up on that order as it restarted. `net/http` reports a broken call only once its body has ended, and an order's body stays open for the word to go ahead. So the command waited for 70 s, which used up its minute, and left the other machines on the release that had failed.

The body now ends with its connection, so the order fails at once and is given again. That costs nothing.

## Tests

`TestAFailedUpgradeGoesBackThoughTheCopyOfTheProgramCannotRun`, `TestAProgramThatMayNotOpenThePortFailsItsTrial`, `TestAnOrderFailsAsSoonAsItsMachineHangsUp` and `TestASupervisorThatCrashesAfterItsTrialGoesBackWhenItsServiceRestarts`.

**Still open** with no service, or for a crash before the start is counted, as `TestKnownIssueASupervisorThatCrashesAfterItsTrialDoesNotGoBack` shows.
