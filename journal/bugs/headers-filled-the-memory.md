# Callers with no token ran a control process out of memory

**Who found it.** A model that tested the product's guards, on real processes.

**How it showed.** 6,000 connections each sent 60 KB of short header lines and paused. The process went from 47 MB to its cap of 4 GB in 15 s, and died.

**Cause.** `net/http` makes over 1 MB of such a header before any handler runs. Only the number of connections was limited, to 32,768.

**Fix.** Whatever no token answers for is charged to one budget of 192 MB: a new connection, 24 bytes for each byte that it sends, and each request in progress that has shown no token. That also holds between the requests of a connection that has shown one. Over the budget, the longest quiet connection is closed, from whichever of the heavy and the light ones take more. The same case now peaks at about 510 MB.

A request with over 200 header fields gets 431, since it would keep them for as long as it is open. HTTP/2 frames are limited to 16 KB, since nine bytes could reserve 1 MB.

**Options that were not taken.** A lower limit on headers alone: even 4 KB comes to over 2 GB across all the connections. Refusing new connections at a limit: strangers could then shut everybody out.

**Cost.** About 5,000 connections can be on their way to a first token at once, where 32,768 could. Each request takes its connection's lock three times. Neither was timed.

**Tests.** `TestStrangersShareOneBudgetAndShutOutNobody`, `TestAConnectionIsChargedWheneverNoTokenAnswersForIt`, `TestARequestMayHaveOnlySoManyHeaderFields`.
