# On one machine, a certificate for its public name cut the shards from each other

**How it showed.** `levee up --listen 0.0.0.0:7443 --tls-cert` ran with a certificate for `levee.example` alone. Every other shard's parts were `unavailable`, and every command with `--dir` failed. A model tester of the operator's tools found it, on real processes.

**Cause.** Processes and commands call each other at `localhost`, and held the certificate against that name.

**Fix.** `cluster.json` has that very certificate in place of a CA. A client that trusts such a one checks the server under the certificate's own name, if it does not name the address.

**Cost.** None.

**Test.** `TestShardsOnOneMachineReachEachOtherUnderACertificateForItsPublicName`, on real processes.
