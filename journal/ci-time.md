# Where CI's time went

## The problem

`.ci/run` took 18 minutes on two cores with a cold cache, and has 15. No test was to do less.

The slowest tests looked like the cause. Timing each step showed otherwise. These are CPU seconds at 6c3f509, with a cold cache and `GOMAXPROCS=2` on a busy machine of 32 cores.

| Step | CPU seconds |
|---|---|
| Building the linter | 245 |
| `go vet`, which compiles everything first | 307 |
| The linter | 131 |
| `go test`, with its own run of vet | 771 |
| The race detector's builds and tests, less the real processes, which a full disk stopped | 302 |
| The planted bug | 61 |
| All | 1,818 |

About half was building and vetting. Vet ran four times: alone, in the linter, and before the plain and the raced tests.

## What was tried

| Change | Effect | Kept |
|---|---|---|
| Vet only in the linter | Its `govet` has every analyzer of `go vet`; the two lists were compared | In part. `go test` no longer vets, but `go vet` runs once beside the linter, so that CI does not depend on the linter's settings |
| `GOGC=400`, no debug information, and one thread for each compiler | Compiling `net/http` fell from 41 s to 31 s | Yes. Real processes in tests keep the default `GOGC` |
| No optimisation as well | 22 s | No. The tests would not run the code that ships |
| Pebble's Go zstd in place of the C library | The library took 39 s to compile, and was compiled again for the race detector. No store uses either | Yes |
| The tests of `control` and `httpapi` remember signatures, as the simulator does | Checking their own signatures was 36% and 16% of their tests' CPU | Yes |
| The race build and the linter run beside the tests, at the lowest priority | They use the time in which tests wait for real processes | Yes |
| A linter that is already built, from conda-forge | It would save its build | No. That one is three minor versions older |

Everything is compiled before the background jobs begin. Two `go` commands that need the same package at once each compile it.

## The result

At 4b56b0f, with more tests than before and without that run of `go vet`, a cold run took 1,514 CPU seconds, which is 12.6 minutes of two cores. The load average was up to 77, which inflates CPU time.
The wall time on two quiet cores was not measured.

## Two tests that failed by chance

The first timed run had two failures. One was the client's fault: if a first answer ended just as its time ran out, the client lost the reason and tried again. That test failed
twice in 1,500 runs, and none after the fix. The other was the test's: on a busy machine its clock stood still, so two changes fell in one millisecond, and a revocation spared both.
