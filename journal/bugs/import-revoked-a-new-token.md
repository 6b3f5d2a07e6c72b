# A repeated import revoked a token that the restored network had given out

**Who found it.** A model that tested the operator's tools, on real processes.

**How it showed.** After its backup, the lost network added and revoked the token `dana`. The operator restored, imported with `--yes`, and added `dana` anew. The same import, given again, revoked that token.

**Cause.** The lost network's revocations were matched by name alone. This one found no token the first time, and so stayed to be repeated until any token had the name.

**Fix.** A token's revocation is to be repeated only while the restored network takes a secret that the lost one had ended.

**Cost.** The import no longer lists revocations of tokens that this network does not take.

**Test.** `TestALostRevocationIsRepeatedOnlyForTheTokenThatItEnded`.
