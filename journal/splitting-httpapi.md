# Splitting httpapi

## The problem

`serve/httpapi` had 14,000 lines in 120 files, and was in most changes. Everything in it was a method of one `Server`, so nothing said what a job needed, and every test of a stream began a network.
A gateway was a `Server` whose `Node` was nil, with some thirty checks for that.

## What moved

| Package | Job | Needs of the server |
|---|---|---|
| `peer` | Where the other servers are, how they fare, and the exchange of revisions | Its options. Its `Watch` needs five methods of the node |
| `stream` | Feeds, relays and readers | A `Host` that answers queries, and the shard's news |
| `paging` | Joining a shard to its webhook | The node, and the states of the processes nearby |
| `problems`, `buffers` | What those share with the handlers | Nothing |

What differs between the two kinds of server is now the interface `process`, with a `controlProcess` and a `gatewayProcess`. Eleven checks of `isGateway` are left, most of them where the two give replies of different shapes.

## What stayed, and why

**The handlers.** They share `call`, which is the request with its token, permit and marks. A package for each would have had to export all that.

**A gateway as a package.** It would need its own routes, tokens, admission and encoders, or an interface as wide as `Server`. So `Options.Node` is still nil at a gateway, and `TestAGatewayAnswersEveryRouteAsAControlProcessDoes` still guards against a handler that touches it.

**Kept answers.** Their logic was in `keeper` already. What is left is 350 lines of handlers and of the keeper's host.

**Code for old restores.** Each branch that names 0.2.0 to 0.4.0 reads what such a restore left on disk: a manifest without an era, a horizon that names none, a survivor's store, or a backup without a date. None serves an old program, so none went.
