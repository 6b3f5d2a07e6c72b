package client

import (
	"encoding/json"
	"io/fs"
	"os"

	"example.com/levee/internal/proto/revision"
)

// keptEra returns the era of a directory by its revisions, since the cluster.json of one that an earlier release restored does not say.
func keptEra(dir string) int {
	folder, era := os.DirFS(dir), revision.Era(0)
	paths, _ := fs.Glob(folder, "control/*/revisions.json") // the pattern is well formed
	for _, path := range append(paths, "revisions.json") {
		var kept []revision.Signed
		if text, err := fs.ReadFile(folder, path); err == nil && json.Unmarshal(text, &kept) == nil {
			era = max(era, revision.LastEra(kept))
		}
	}
	return int(era)
}
