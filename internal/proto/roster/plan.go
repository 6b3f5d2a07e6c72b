package roster

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/atlas"
)

// Limits that follow from the widths of fields on the air and on disk.
const (
	MaxSensors    = 1 << 24
	MaxSubregions = 1 << 16
	MaxPeriods    = 4_000_000_000
	MaxPeriod     = time.Minute
)

// Lifetime is how long after its start a network has slots, at any period: 126 years.
const Lifetime = (MaxPeriods - 1) * time.Second

// DefaultSealAfter is how long a reading keeps its sensor's own tag.
const DefaultSealAfter = 4 * time.Hour

// DefaultRemind is for a danger that stands.
const DefaultRemind = 30 * time.Minute

// Config is the Authority's deployment: all that honest nodes are told.
type Config struct {
	// Start is when the first period begins, in whole milliseconds.
	Start  Time          `json:"start"`
	Period time.Duration `json:"period"`
	// Sensors is how many sensors start in each subregion.
	Sensors []int `json:"sensors"`
	// Spares is how many more each subregion has keys for. They owe nothing
	// until they are enrolled or heard.
	Spares int `json:"spares"`

	// Breaks has the first subregion of each levee but the first, in order.
	Breaks []int `json:"breaks,omitempty"`

	// Length and Width are a subregion's, and Range is the radio's, in metres.
	Length float64 `json:"length"`
	Width  float64 `json:"width"`
	Range  float64 `json:"range"`
	// TopSpeed is in metres a second.
	TopSpeed float64 `json:"top_speed"`
	// Reach is how many subregions from its first a sensor may roam.
	Reach int `json:"reach"`

	Scales [Kinds]Scale `json:"scales"`
	// Danger is the rules that hold until an operator applies others. None means the default ones.
	Danger    []api.Rule    `json:"danger,omitempty"`
	Stretches api.Stretches `json:"stretches,omitempty"`
	Districts api.Districts `json:"districts,omitempty"`
	// Lines are those of the stretches that have one.
	Lines []atlas.Line `json:"lines,omitempty"`
	// Remind is how long after its last ask a danger that is still met asks again. 0 means DefaultRemind.
	Remind time.Duration `json:"remind,omitempty"`

	Witnesses int `json:"witnesses"`
	// Encoding names how witness records are carried, Routing how the next
	// hop is chosen.
	Encoding string `json:"encoding"`
	Routing  string `json:"routing"`
	// TransmitBudget is the share of any five minutes that a sensor may send.
	TransmitBudget float64 `json:"transmit_budget"`
	Sleep

	// Lag is how far the watermark trails the control center's clock.
	Lag time.Duration `json:"lag"`
	// Deadline is how long a query waits for one storage node.
	Deadline  time.Duration `json:"deadline"`
	Retention time.Duration `json:"retention"`
	// SealAfter is the age at which readings are sealed into segments. 0 means DefaultSealAfter.
	SealAfter time.Duration `json:"seal_after"`

	// ShardSize is the subregions of one control shard, Replicas its processes.
	ShardSize int `json:"shard_size"`
	Replicas  int `json:"replicas"`
	// Standby gives each shard a dormant control process too.
	Standby bool `json:"standby,omitempty"`
	// Gateways is how many there are. With none, each control process has one built in.
	Gateways int `json:"gateways,omitempty"`

	// Amendments set the rest.

	// Growth is the steps by which Sensors and Spares came to be what they are, oldest first.
	Growth []Growth `json:"growth,omitempty"`
	// Numbers has the number of every replica that there has been, by shard and rank. StandbyNumbers is by shard.
	Numbers        [][]int `json:"numbers,omitempty"`
	StandbyNumbers []int   `json:"standby_numbers,omitempty"`
	// Interval is the periods of a segment, once SealAfter has changed: stored segments keep their length.
	Interval Period `json:"interval,omitempty"`
}

// DefaultConfig returns the Authority's settings for a given number of subregions.
func DefaultConfig(start Time, subregions int) Config {
	return Config{
		Start: start, Period: 30 * time.Second,
		Sensors: slices.Repeat([]int{200}, subregions), Spares: 4,
		Length: 500, Width: 60, Range: 50, TopSpeed: 1.5, Reach: 1,
		Scales: [Kinds]Scale{
			Pressure: evenScale(0, 1500, 50, Range{MinValue, 800}),
			Moisture: evenScale(50, 950, 50, AllValues),
		},
		Witnesses: 8, Encoding: EncodingBitmap, Routing: RoutingSpread, TransmitBudget: 0.01, Sleep: withDefaults(Sleep{}),
		Lag: 18 * time.Second, Deadline: 400 * time.Millisecond, Retention: 35 * 24 * time.Hour, SealAfter: DefaultSealAfter,
		Remind: DefaultRemind, ShardSize: 200, Replicas: 2,
	}
}

// Plan is a checked Config with its roster. It is immutable.
type Plan struct {
	Config
	// first[s] is the lowest id of subregion s, for those that the network began with. The last entry is where lots begin.
	first []SensorID
	// lots has all other ids, in order.
	lots []lot
	// shardOf is by a control process's number.
	shardOf []int
	// drawings has the districts that the network began with, and then those of each Redrawing.
	drawings []drawing

	// origin is the plan before amendments, or nil if that is this one.
	origin     *Plan
	amendments []Amendment
	following  *following
	// grown spares each of a process's sensors a plan of its own.
	grown *atomic.Pointer[Plan]
	// drawn is the Map, once it has been asked for.
	drawn *atomic.Pointer[api.Map]
}

// NewPlan checks a Config.
func NewPlan(c Config) (*Plan, error) {
	c.Sleep, c.SealAfter = withDefaults(c.Sleep), cmp.Or(c.SealAfter, DefaultSealAfter)
	c.Remind = cmp.Or(c.Remind, DefaultRemind)
	if err := checkSleep(c.Sleep); err != nil {
		return nil, err
	}
	p := &Plan{Config: c, grown: new(atomic.Pointer[Plan]), drawn: new(atomic.Pointer[api.Map])}
	total := 0
	for s, n := range c.Sensors {
		if n < 1 || n > MaxSensors {
			return nil, fmt.Errorf("subregion %d has %d sensors; it needs at least one", s, n)
		}
		total += n
	}
	switch {
	case len(c.Sensors) < 2 || len(c.Sensors) > MaxSubregions:
		return nil, fmt.Errorf("%d subregions: use 2 to %d, since each needs a neighbour as its backup", len(c.Sensors), MaxSubregions)
	case c.Spares < 0 || total+c.Spares*len(c.Sensors) > MaxSensors:
		return nil, fmt.Errorf("sensors and spares must number 0 to %d", MaxSensors)
	case c.Period < time.Second || c.Period > MaxPeriod || c.Period%time.Millisecond != 0:
		return nil, fmt.Errorf("period %v: use whole milliseconds from 1s to %v", c.Period, MaxPeriod)
	case c.Start%1e6 != 0:
		return nil, errors.New("the start must be in whole milliseconds")
	case !(c.Length > 0 && c.Width > 0 && c.Range > 0 && c.TopSpeed >= 0) || c.Reach < 0:
		return nil, errors.New("length, width and range must be positive, and speed and reach not negative")
	case c.Lag <= 0 || c.Deadline <= 0 || c.Retention <= c.Lag:
		return nil, errors.New("lag and deadline must be positive, and retention longer than the lag")
	case c.SealAfter < time.Minute:
		return nil, fmt.Errorf("seal_after %v: use a minute or more", c.SealAfter)
	case c.Remind < time.Minute || c.Remind > 24*time.Hour:
		return nil, fmt.Errorf("remind %v: use 1m to 24h", api.Duration(c.Remind))
	case c.Reach > MaxReach:
		return nil, fmt.Errorf("sensors roam %d subregions from their first; at most %d fit in a beacon", c.Reach, MaxReach)
	case c.Witnesses < 0 || c.Witnesses > MaxWitnesses:
		return nil, fmt.Errorf("%d witnesses: use 0 to %d", c.Witnesses, MaxWitnesses)
	case !slices.Contains(Encodings, c.Encoding):
		return nil, fmt.Errorf("unknown encoding %q: use one of %q", c.Encoding, Encodings)
	case !slices.Contains(Routings, c.Routing):
		return nil, fmt.Errorf("unknown routing %q: use one of %q", c.Routing, Routings)
	case c.ShardSize < 1 || c.Replicas < 1:
		return nil, errors.New("a control shard needs at least one subregion and one replica")
	case c.Standby && c.Replicas < 2:
		return nil, errors.New("a shard with a standby needs two replicas or more")
	case c.Gateways < 0 || c.Gateways > MaxGateways:
		return nil, fmt.Errorf("%d gateways: use 0 to %d", c.Gateways, MaxGateways)
	}
	return p, cmp.Or(p.checkBreaks(), p.numberSensors(), p.numberControls(), p.draw())
}

// Subregions returns their number.
func (p *Plan) Subregions() int { return len(p.Sensors) }

// IntervalPeriods returns how many periods one segment covers: an hour's, by default.
func (p *Plan) IntervalPeriods() Period {
	if p.Interval > 0 {
		return p.Interval
	}
	return Period(max(1, min(p.SealAfter/4/p.Period, 120)))
}

// Span is the subregions First to Last inclusive.
type Span struct{ First, Last int }

// Contains reports whether s is in the span.
func (sp Span) Contains(s int) bool { return sp.First <= s && s <= sp.Last }

// Len returns the number of subregions.
func (sp Span) Len() int { return sp.Last - sp.First + 1 }

// All yields each subregion in order.
func (sp Span) All(yield func(int) bool) {
	for s := sp.First; s <= sp.Last && yield(s); s++ {
	}
}

// Widen returns the span with up to margin more subregions at each end. It stops at a break.
func (p *Plan) Widen(sp Span, margin int) Span {
	if len(p.Breaks) == 0 {
		return p.WidenOverBreaks(sp, margin)
	}
	return Span{max(p.Levee(sp.First).First, sp.First-margin), min(p.Levee(sp.Last).Last, sp.Last+margin)}
}

// WidenOverBreaks is Widen for what goes by the subregions' numbers, and not along the ground.
func (p *Plan) WidenOverBreaks(sp Span, margin int) Span {
	return Span{max(0, sp.First-margin), min(p.Subregions()-1, sp.Last+margin)}
}

// Around returns the subregions within a sensor's reach of s.
func (p *Plan) Around(s int) Span { return p.Widen(Span{s, s}, p.Reach) }

// Crossing returns how long a sensor at top speed takes to cross a subregion, up to a year.
func (p *Plan) Crossing() time.Duration {
	return time.Duration(min(p.Length/p.TopSpeed, 365*24*3600) * float64(time.Second))
}

// SubregionAt returns the subregion at x metres along the levee.
func (p *Plan) SubregionAt(x float64) int {
	return max(0, min(p.Subregions()-1, int(x/p.Length)))
}

// StorageAt returns where subregion s has its storage node, in metres.
func (p *Plan) StorageAt(s int) (x, y float64) { return (float64(s) + 0.5) * p.Length, p.Width / 2 }

// StorageReach is how many subregions apart a primary and its backup can be.
const StorageReach = 2

// Backups returns the candidate backups of primary s: its nearest neighbours on its levee, among the subregions that it was added with.
// They never change, so no growth moves a log, or needs a new key in an old sensor.
func (p *Plan) Backups(s int) []int {
	switch among := p.backedAmong(s); {
	case among.Last == 1:
		return []int{1 - s}
	case s == among.First:
		return []int{s + 1, s + 2}
	case s == among.Last:
		return []int{s - 1, s - 2}
	}
	return []int{s - 1, s + 1}
}

// backedAmong returns the subregions that were added with s, and older ones if those are too few for three copies.
func (p *Plan) backedAmong(s int) Span {
	_, added := p.growthOf(s)
	levee := p.Levee(s)
	return Span{max(levee.First, min(added.First, added.Last-2)), min(added.Last, levee.Last)}
}

// BetweenBackups reports whether subregion s has a backup on each side.
func (p *Plan) BetweenBackups(s int) bool {
	among := p.backedAmong(s)
	return among.First < s && s < among.Last
}

// Holders returns the storage nodes that keep subregion s, the primary first.
func (p *Plan) Holders(s int) []int { return append([]int{s}, p.Backups(s)...) }

// Held returns the subregions that storage node n keeps, its own included.
func (p *Plan) Held(n int) []int {
	var held []int
	for s := range p.Widen(Span{n, n}, StorageReach).All {
		if slices.Contains(p.Holders(s), n) {
			held = append(held, s)
		}
	}
	return held
}

// LogsOf returns the storage nodes whose logs can tell of a span's subregions: far
// enough out to hear every sensor that could enter them.
func (p *Plan) LogsOf(sp Span) Span { return p.Widen(sp, max(2, 2*p.Reach+1)) }
