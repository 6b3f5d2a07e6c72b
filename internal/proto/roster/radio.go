package roster

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

// MaxWitnesses keeps a report's witness records within its size limit.
const MaxWitnesses = 16

// MaxReach is how far from its sender's first subregion a beacon can place it.
const MaxReach = 30

// How witness records are carried.
const (
	// EncodingPlain gives every record its origin's tag, so a false one spoils no other. That gain
	// was not measured. It is off because eight witnesses then cost 28% of the battery, against 8%.
	// Turn it on to compare encodings. See journal/radio-cost.md.
	EncodingPlain = "plain"
	// EncodingBitmap names the origins in a bitmap over the roster, and XORs
	// their tags into one.
	EncodingBitmap = "bitmap"
	// EncodingException is EncodingBitmap with only a few carriers, unless the
	// reading is alarming or gets no receipt. In a storm the busiest sensor then sends 1.11 times
	// the bytes that it would with no witnesses, against 1.14, and its battery lasts 503 days, against
	// 501. It is off because the further records depend on the origin living to plead. Turn it on
	// where relays are at their transmit budget. See journal/radio-cost.md.
	EncodingException = "exception"
)

// How the next hop is chosen.
const (
	// RoutingTree takes the neighbour nearest to storage. In a storm the first battery then lasts
	// 516 days, against 501. It is off because the busiest sensor transmits 0.43% of the time, against
	// 0.36%, which leaves less for a flood. Turn it on where batteries matter more than that room.
	// See journal/radio-cost.md.
	RoutingTree = "tree"
	// RoutingSpread weighs progress against each neighbour's load.
	RoutingSpread = "spread"
)

// The values that Config.Encoding and Config.Routing take.
var (
	Encodings = []string{EncodingPlain, EncodingBitmap, EncodingException}
	Routings  = []string{RoutingTree, RoutingSpread}
)

// MAC is how radios share the air and sleep. See transceiver.Schedule.
type MAC string

// The values that Config.MAC takes.
const (
	// LowPower receivers sample the channel for an instant, and a sender wakes
	// one with a signal that covers the error of both their clocks.
	LowPower MAC = "low-power"
	// AlwaysOn receivers never sleep, and share one channel. In a storm an alarming reading then
	// surfaces in 171 ms (p99), against 684 ms. It is off because the first battery lasts 6 days,
	// against 490. Turn it on for sensors with mains power. See journal/radio-cost.md.
	AlwaysOn MAC = "always-on"
)

// MACs lists them.
var MACs = []MAC{LowPower, AlwaysOn}

// Sleep is the settings of the radios' schedule. A zero field takes its default.
type Sleep struct {
	MAC MAC `json:"mac" yaml:"mac"`
	// WakeInterval is how often a sleeping sensor listens for frames addressed to
	// it. By default it follows from the layout.
	WakeInterval time.Duration `json:"wake_interval" yaml:"wake_interval"`
	// Guard is the span of time in which two radios look for each other. They
	// meet if their clocks differ by less than half of it.
	Guard time.Duration `json:"guard" yaml:"guard"`
}

// withDefaults fills in the MAC and the guard, if they are zero.
func withDefaults(s Sleep) Sleep {
	return Sleep{cmp.Or(s.MAC, LowPower), s.WakeInterval, cmp.Or(s.Guard, time.Millisecond)}
}

func checkSleep(s Sleep) error {
	switch {
	case !slices.Contains(MACs, s.MAC):
		return fmt.Errorf("unknown mac %q: use one of %q", s.MAC, MACs)
	case s.WakeInterval != 0 && (s.WakeInterval < 30*time.Millisecond || s.WakeInterval > time.Second):
		return fmt.Errorf("wake_interval %v: use 30ms to 1s, or 0 to follow the layout", s.WakeInterval)
	case s.Guard < 200*time.Microsecond || s.Guard > 10*time.Millisecond:
		return fmt.Errorf("guard %v: use 200us to 10ms", s.Guard)
	}
	return nil
}

// Neighbours returns how many sensors are in range of one, on average, in a
// subregion that holds so many.
func (c *Config) Neighbours(sensors int) float64 {
	// The chord of the range's circle, averaged over the distance across the
	// levee between two sensors, whose density falls evenly to 0 at the width.
	const steps = 32
	across, along := min(c.Width, c.Range), 0.0
	for i := range steps {
		y := (float64(i) + 0.5) / steps * across
		along += 2 * math.Sqrt(c.Range*c.Range-y*y) * 2 * (1 - y/c.Width) * across / c.Width / steps
	}
	return float64(sensors) * along / c.Length
}
