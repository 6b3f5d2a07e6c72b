# Where the packages lie

## The problem

The first release had 45 folders side by side under `internal/`, and the work on radios, history and revisions took that to 60. The product, the simulated
world and the judges could not be told apart. The rule that the truth never reaches a node was a hand-kept list of 23 packages against 19, so a new package was unguarded.
A storage process could not be built without the simulator, and the offline verifier linked the whole control center.

## Layouts weighed

Only the last was built. The others were weighed on paper.

| Layout | For | Against |
|---|---|---|
| Flat, with better names, as Pebble has | No import moves | Pebble's folders serve one core. Ours are three programs, and the lint rule stays a list |
| Three folders: `node`, `world`, `judge` | The one boundary that matters, and nothing else | `sim` and the supervisor need both a node and the world, so they fit in none. Formats lie among the decisions |
| One folder a role: sensor, storage, control | It follows the picture of the network | Signed logs, keys and reports belong to two or three roles, and end in a folder of leftovers |
| A Go module for each side | The compiler holds the boundary | Several `go.mod` files for one binary, and `go install` of it gets harder |
| **Seven folders, by what may import what** | One lint rule by path covers packages not yet written | Paths are longer, and `proto` against `node` is sometimes a matter of taste |

A review had proposed much the same, with three differences. Its `runtime` is `platform`, since the standard library has that name. It put `query` in `proto`, but
nodes never exchange one. It made packages of the control process's parts. Those share one lock and the records of holders and subregions, so packages would have had to export nearly
every field; they are types instead, and `assemble.go` shows what each may reach. `detect`, `clock` and `catalog`, which do stand alone, are packages.

The ledger first went under `control`, as proposed. That was wrong: the verifier works an answer out again with the same ledger, so it still imported from `control`.
It moved up beside it (57bdf25), with a lint rule of its own.

## No change of behaviour

The move (cf0a66e) changed only paths and package names. Twelve campaign seeds and a simulated `peak` gave identical output at 0fcf9c3 and 6fefe2b, which also split 113 changes
of state out of `if` headers.

## Dependencies

The plotting library went to `tools/plot`, and our code uses one JSON library, the standard one. The binary grew all the same, from 44 to about 60 MB. Arrow came in, and brings a
JSON library and more of its own. The shift report's `html/template` calls methods by name, which stops the linker from dropping unused ones; its share was not measured. Nodes on one machine share those pages.

## The trial

A model that had seen only `docs/architecture.md` placed five changes, and then checked itself against the code. The verdicts are model-labelled.

| Change | It named the right package | What it missed |
|---|---|---|
| Resend less on a low battery | Yes: `sensor` | That `world/simulated` supplies a sensor's instruments |
| A fault for a slow disk | Partly: `world/fault` and `world/scenario`, and `run` as a guess | That the checker classifies faults. It named `platform/disk` needlessly |
| `unavailable` for an old version | Yes: `availability` and `assessor` | That versions already travel, apart from probes, so it would have changed four packages too many |
| Download as Parquet | Yes: `export` | That the server and the command line look formats up |
| A storage node that delays its audit | Yes: `world/attack` | That scenarios and the campaign pick attackers up by themselves |

So the page said where things are, and not what follows by itself. It now has a paragraph on that. The reader also found that the page claimed more than the code did: state machines
do use a disk, which they are handed, and the linter let a node import `cli`. Both were mended. The trial was not repeated on the new text.

## Nine folders

A later review found that the folders no longer said what they held. `run`, called simulator, had the certificate authority, placement, moves and backups, so no rule kept those from the truth.
`platform` and `proto` imported each other, and so did `run` and `judge`. The lint rule had only separated two groups of folders, so it saw none of this. `internal/layers_test.go` now holds all nine in one order.

| Knot | Chosen | Not chosen |
|---|---|---|
| The transport knows roles and messages | It moved to `node`, and is handed the imitated link as a `Detour` | Putting `proto` below `platform`: signed logs and segments use the disk |
| The simulator uses the checker, and the campaign uses the simulator | `judge` keeps the checker and the load. What drives `run` moved to `lab` | Moving the checker to `world`, beside the truth that it judges by |
| A machine's share holds the scenario, less its secrets | `ops` is handed both texts as a `deploy.Field` | Letting `ops` import the scenario, and with it the attackers |

The cuts that a fault makes in a cable stayed in the transport, since they close its connections from inside. `proto/catchup` stayed too, although it is mostly policy.

Sealed history left `Ledger` for a type of its own, and calls to other control processes left `Server`. That took them from 128 methods to 113, and from 111 to 100. Both are still large.

With only these changes applied to 5eafead, the campaign's report on seeds 1 to 8 was identical.
