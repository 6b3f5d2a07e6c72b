# On one machine, a certificate for its public name cut the shards from each other

**How it showed.** `levee up --listen 0.0.0.0:7443 --tls-cert` ran with a certificate for `levee.example` alone. Every other shard's parts were `unavailable`, and every command with `--dir` failed. A model tester of the operator's tools found it, on real processes.

**Cause.** Processes and commands call each other at `localhost`, and held the certificate against that name.

**Fix.** `cluster.json` has that very certificate in place of a CA. If a server shows a certificate for another name than its address, and a trusted one has that name too, the client calls again under it.

**What failed.** My first version took the name from the first trusted certificate, for every server. A model tester of the fix showed that a client with two then lost its second server, and that a renewal could cut the shards apart again. My second took only that very certificate, and the next tester's renewal locked out a copy of `cluster.json`.

**Cost.** A second handshake for each such connection.

**Tests.** `TestShardsOnOneMachineReachEachOtherUnderACertificateForItsPublicName`, on real processes, and `TestAServerIsCheckedUnderANameOnlyIfATrustedCertificateHasItToo`.
