# A disk that was full at a store's first start was taken for damage

**How it showed.** A wiped node was started on a disk with no free block, and stopped. Once there was room it set its store aside, and a `disk` alarm stood. A model tester of the core found it, on real processes.

**Cause.** Pebble had left an empty first manifest, and no marker.

**Fix.** That file alone counts as no store.

**Cost.** None.

**Tests.** `TestAStoreThatAFullDiskLeftUnmadeIsNotDamaged`.
