# N11: callers with no token who never read locked the operator out

**How it showed.** Connections that asked for the OpenAPI file or the console, and read nothing, counted as at work for good and filled the socket table.

**Cause.** Only the API's own writer set a write deadline.

**Fix.** Plain texts, the console, metrics and profiles go through that writer. Every response also gets a deadline for the write that net/http makes after its handler, and `OPTIONS *` is no longer answered apart.

**Cost.** None measured.

**Tests.** `TestNoResponseWaitsForEverForACallerWithNoToken`.
