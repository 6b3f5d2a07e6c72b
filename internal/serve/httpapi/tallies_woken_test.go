package httpapi

import (
	"testing"

	"example.com/levee/internal/gateway/mirror"
	"example.com/levee/internal/serve/admit"
)

// Its replica may have confirmed anything meanwhile. A process whose mirror matched the tally would not ask that.
func TestAWokenHubGivesNoTallyOfItsOwnShard(t *testing.T) {
	t.Parallel()
	w := wokenWorld(t, 0, func(o *Options) { o.Wake = func() {} })
	own := func() mirror.Tally {
		var all tallies
		if w.servers[2].peers.askProcess(t.Context(), 0, shardTallies.path(admit.Client{}), struct{}{}, &all) != nil {
			return mirror.Tally{}
		}
		return all[0]
	}
	if got := own(); got != (mirror.Tally{}) {
		t.Errorf("it has heard nobody for a minute, and vouches for its records: %+v", got)
	}
	w.skew[0].Store(0)
	w.keepRunning()
	w.eventually("it gives one again", func() bool { return own() != mirror.Tally{} })
}
