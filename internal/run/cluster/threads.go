package cluster

import (
	"fmt"
	"os"
	"runtime"

	"example.com/levee/internal/proto/message"
)

// controlEnvironment shares the machine's cores out among the shards that it runs. Otherwise each control process would
// look for work, collect garbage and admit queries as if it had them all. A number that the user has set stays.
func (c *Cluster) controlEnvironment() []string {
	shards := map[int]bool{}
	for _, m := range c.members() {
		if m.who.Role == message.Control {
			shards[c.Plan().Serves(m.who.Index)] = true
		}
	}
	if len(shards) < 2 || os.Getenv("GOMAXPROCS") != "" {
		return nil
	}
	return append(os.Environ(), fmt.Sprint("GOMAXPROCS=", (runtime.GOMAXPROCS(0)-1)/len(shards)+1))
}
