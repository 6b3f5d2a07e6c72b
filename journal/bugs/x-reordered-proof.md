# A proof verified after its rows were reordered

**How it showed.** `levee verify` accepted a file with its rows, gaps or parts in another order, or with more digits after a time's milliseconds. A model tester noticed it.

**Cause.** The file and the signed answer were compared as sets, after decoding had cut each time to the millisecond.

**Fix.** The file's lists must be in the signed order, and its times whole milliseconds. Every release wrote them so, and the stored proofs of each still verify. The recomputed answer may still have any order.

**Cost.** A file that a tool has sorted no longer verifies.

**Tests.** `TestAFilesListsMustKeepTheirOrder`, `TestTextThatDecodingWouldPassOverIsRefused`.
