# The Go client believed a label that had been held up

**How it showed.** On a starved machine, a stream's label reached the checker over 2 s after its query. That run was not repeated, and the causes come from reading the client.

**Cause.** It measured lateness from the promptest label of a connection, and the first label's from the start of the response. So a stall at the server before that hid for good. And a label that had passed the check waited for a slow caller without limit.

**Fix.** The first label's query cannot be older than the request, so lateness counts from that, less 400 ms and two round trips to storage. A label that the caller does not take in time is passed over, and its `missed` goes with the next.
The console still counts from the response, since a page cannot tell a stalled server from a slow handshake.

**Test.** `TestALabelThatIsHeldUpAtEitherEndIsPassedOver`.
