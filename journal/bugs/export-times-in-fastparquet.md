# fastparquet read an export's times as other times

**Found** by a model that followed public reports of like faults in other systems.

**Seen.** pandas without pyarrow gave wrong times, with no error.

**Cause.** The column was a 64-bit `DELTA_BINARY_PACKED`. DuckDB and pyarrow read it rightly, so the defect is probably that reader's.

**Fix.** Every column is plain, or has a dictionary.

**Cost.** A reading takes 5.1 B, where it took 3.8 B (460,000 readings of `calm` with a past).

**Test.** `TestEveryColumnHasAnEncodingThatAllReadersKnow`.

**Then.** A model that tried to break the fix found that the same reader fails on lists, and drops optional values, in pages of version 2. Pages are now of version 1.
