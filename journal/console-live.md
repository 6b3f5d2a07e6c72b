# A console that stays still

## The problem

Tried as a duty engineer would, the first console fought its reader. Every renewal replaced the page's nodes, which lost focus, selection and
sideways scroll, and swallowed a click whose press and release fell on two different copies of a button. It also died with its own server.

## Patching instead of replacing

| Option | Verdict |
|---|---|
| Save and restore focus, scroll and selection round each redraw | Does nothing for the swallowed click, and each new kind of state needs its own code |
| A framework, or a library that morphs the DOM | Not tried. The page has no build step, and a morphing library would still need a hook to carry handlers over |
| `patch`, some 40 lines: reuse each node of the same name, id and key | Chosen. Handlers are properties, so they can be copied to the node that stays |

The price is a rule: a handler must not hold on to a node that it built, since that node may never reach the page.

Patching keeps a table's cells but not their meaning, as the newest row pushes the others down. So a table holds its rows while the pointer, the focus
or a selection is in it, or past its first page, and says that it is holding. The label above it stays live.

## Moving to another replica

Sending the browser to the other replica's page would put the token in an address and lose whatever was typed. The page stays instead, and calls the
other's API. That needs cross-origin headers. Any origin is allowed, because a list would refuse `localhost` for `127.0.0.1`, and because only a bearer
token opens the API. The page's own policy names the replicas, so it can still reach nothing else.

## What went wrong

- The flood that faded to "Isolated" when data stopped was first mended in the page, by remembering where it had been. A reload forgot it. The
  server's danger alarm replaced that code.
- "18 s old" was the watermark's age, which moves on with no data at all. The age now comes from each subregion's newest reading.
- The first screenshot failed: a stream refused the name of a stretch that a plain query took. The two had parsed their places separately.
- With the server's default step, a young network's trend was a single step with no rise. The page now asks for at most 60 steps of whole periods.
