# A move checked no free space

Found by a model that read the code.

**How it showed.** A machine took an arriving store until its disk was full, which stops the nodes that already run there.

**Cause.** Nothing looked at the disk.

**Fix.** The sender says how large the store is. The receiver refuses it unless that leaves 256 MiB, or a tenth of a smaller disk. It looks again after each MiB, since several stores may arrive at once.

**Cost.** One header and one parameter between the command and the supervisors.

**Tests.** `TestAMachineRefusesAStoreThatDoesNotFit` and `TestAnArrivingStoreStopsBeforeTheDiskIsFullIfAnotherFillsItToo`.
