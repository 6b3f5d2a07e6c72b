package roles

import (
	"encoding/json"
	"os"
	"time"

	"example.com/levee/internal/daemon"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/roster"
)

// Real sensors stay on while the servers are upgraded. The simulated ones change their process, so the old one
// leaves haltFile, and the new one takes the readings of the time between. Later releases read that file.
const haltFile = "halted"

// halted has the sensors that were on, each with the time up to which it has taken its readings.
type halted map[roster.SensorID]roster.Time

func (p *sensorsProcess) halt() error {
	all := halted{}
	for _, h := range p.hosts {
		on, until := h.radios.Halt()
		for _, id := range on {
			all[id] = until
		}
	}
	text, _ := json.Marshal(all)                                 // numbers always encode
	return os.WriteFile(p.FileOf(p.Self, haltFile), text, 0o600) // a sync would keep the sensors off for longer
}

// takeHalted returns what the last process has just left, at most once, so that no reading is taken twice.
func (p *sensorsProcess) takeHalted() (all halted) {
	path := p.FileOf(p.Self, haltFile)
	if err := files.ReadJSON(path, &all); os.Remove(path) != nil || err != nil {
		return nil
	}
	for _, until := range all {
		if daemon.Now().Sub(until).Abs() > time.Minute {
			return nil
		}
	}
	return all
}
