# A console that outlives its server, in any number of tabs

## The problem

The page moved to another replica within 2 s, but whatever it had already sent stayed behind. A live query waited a minute for its first answer,
a save showed nothing for 15 s, and a reload gave the browser's error page. Apart from that, the seventh tab with a live query did not load.

## Requests follow the page

Shorter timeouts would have cut off large answers. Instead every request is tied to the replica in use, and is sent again when the page leaves it.
That is safe for a read. A save may by then be on the first replica's disk, which the second cannot know.

| Option | Verdict |
|---|---|
| Refuse a repeat on arrival | The replicas hear of each other's records later, or in a partition not at all. And a repeat must still be confirmed on two disks |
| Join entries with the same words that are close in time | It would swallow a note that was meant twice, and no interval covers every hang |
| Record both with a `request_id`, and show the first | Chosen. A repeat is still shown if another sort of action on its subject came between, since it then changed something |

With seven tabs open and 300 queries a second, a save during a pause of the page's replica took 5 s, and after a kill 0.2 s. Each of four was logged once.

## Reload

Changing the address to the other replica's would put the token in it. So the page keeps a copy of its own files, and a service worker of 30 lines
serves that when the server does not answer in 2 s. A reload took 0.5 s with the server dead, and 4.2 s with it hung. The page fills the cache and
the worker only reads it: the first load is not under the worker's control, and `addAll` is atomic, so two versions' modules never mix.
An untrusted certificate rules a worker out, so the addresses are on the page too.

## Seven tabs

A browser opens six HTTP/1.1 connections to a server, and a stream keeps one. Each remedy alone left a case.

| Remedy | Leaves |
|---|---|
| Hidden tabs close their streams | Seven windows on a wall |
| HTTP/2 | Loopback, where there is no TLS, and old proxies |
| Two seats, shared between tabs as Web Locks; a tab without one asks every second | Nothing, but it costs a whole answer each time |

All three are in. An HTTP/2 stream cannot be taken from `net/http` as an HTTP/1.1 one is, so it keeps its handler. The Go client stays on HTTP/1.1.

## Wrong guesses

- Holding a table by `:hover` and `:focus-within` seemed to need no state. But a dialog gives the focus back when it closes, and a tap leaves a hover for good.
- Moving "On the way" below the rows was not enough, since the verdict's sentence wraps differently as it counts them. Nothing above the rows may shrink now.
- Following a silent sensor from the map failed for half of them: the server refuses a pressure query for a moisture sensor.
