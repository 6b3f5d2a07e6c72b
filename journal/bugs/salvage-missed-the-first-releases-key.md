# `levee salvage` read no kept answer in a network that the first release made

Found by a model that tested the operator's tools.

**How it showed.** On each control machine it exited with 3, and called a sound `keys.json` damaged.

**Cause.** It looked for the public keys, which the first release did not give a control process.

**Fix.** It derives the key from the Authority's secret, which every control process has. That costs nothing.

**Test.** `TestKeptAnswersCanBeCheckedWithTheKeysOfTheFirstRelease`.
