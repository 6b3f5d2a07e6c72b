# One node's lost horizon deleted a restored network's readings

**How it showed.** In a network that 0.3.0 had restored, one storage node showed a horizon of the lost network. Both replicas obeyed it, and had the honest holders delete what the backup had brought back.

**Cause.** Such a network's own horizons name no era either, and an empty replica needs them. 0.4.0 told the two apart, with 181 lines and a mark in the store. Those went with the survivors' other code, but a captured node can keep a horizon too.

**Fix.** A control process obeys such a horizon only if two holders have expired as much, or are empty. A holder that is up and disagrees is outvoted only if it is a backup, and the horizon is within the retention. That keeps no state.
Signing the stored horizons again and refusing all others would have been shorter, but replicas with empty disks could then never fill.

**Test.** `TestNoLostHorizonIsObeyedInANetworkThatAnEarlierReleaseRestored`.
