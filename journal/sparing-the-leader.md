# Sparing the leader

Eight replicas served [3.9 to 5.5 times one](replicas-add-up.md), since every follower waits for the probes of a leader that is busy with its own answers.

| Option | |
|---|---|
| Never ask the leader | Two replicas would serve no more than one |
| Leave it out in the proxy's recipe | Who leads changes |
| The leader decides (chosen) | While three or more followers want 10,000 probes a second, it says so in `Levee-Load`, and refuses more than eight queries at a time. Both proxy recipes already repeat a 503 elsewhere |

The Go client kept to one replica unless it was told otherwise, so that answers never seem to step back. It now shares queries out once a replica says that it is busy, by the fewest requests in progress.
Ties go to a replica that each client picks once, so a program that asks one thing at a time still stays with one.

With four replicas on one core and 256 viewers, the leader answered 4% of the queries behind HAProxy's recipe and 1% behind nginx's. About one query a second was refused in the end. That shows the sharing, and not the gain. This measures the gain:

```sh
go run ./bench/postgres -workloads replicas -set deployment.replicas=8 -cores 0-7
```

With the full network and one core for each replica, eight first gave only **3.4 times** one. The limit was the benchmark: its clients spent 550 µs on an answer, and used 10 of their 11 cores.
Two fifths of that was finding the lists and looking up each entry. An entry is now compared with the one that followed last time, and every answer is still checked in full. The clients also got 16 cores. The two were not measured apart.

| Three rounds on a quiet machine | One replica | Eight | Ratio |
|---|---|---|--:|
| At first | 5,334 (5,126-5,637) | 18,049 (10,012-28,971) | 3.4 |
| Cheaper checks, and `-client-cores 16-31` | 5,574 (4,479-5,606) | 36,198 (32,254-38,987) | 6.5 |
| `1e29c25f`, with `-client-cores 14-31` | 5,128 (4,767-7,244) | 45,975 (44,046-47,933) | 9.0 |

The last ratio is 6.3 against the lone replica's best round. It can pass 8, since a lone replica sends its own probes and a follower does not.
