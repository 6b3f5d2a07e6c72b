package check

import (
	"regexp"
	"strings"
	"time"

	"example.com/levee/api"
)

// Result is the verdict on a run, and its figures. The Results of separate scopes merge into
// that of the whole.
type Result struct {
	Verdict

	// From and To are when the first and last query were due.
	From          api.Time `json:"from"`
	To            api.Time `json:"to"`
	FirstComplete api.Time `json:"first_complete,omitempty"`

	Labels map[api.Label]int `json:"labels"`
	Parts  map[api.Label]int `json:"parts"`
	// Errors counts failed queries, and Reasons healthy parts that were not
	// complete, by their text without its numbers.
	Errors  map[string]int `json:"errors"`
	Reasons map[string]int `json:"reasons"`

	// Surface is by any client, and StreamSurface by the watcher's stream alone.
	Surface       Surface `json:"time_to_surface"`
	StreamSurface Surface `json:"time_to_surface_stream"`
	Streams       Streams `json:"streams"`
	WatermarkLag  Spread  `json:"watermark_lag"`
	// HealthyWatermarkLag is over the example queries whose parts are all healthy.
	HealthyWatermarkLag Spread `json:"watermark_lag_healthy"`
	Waits               Waits  `json:"query_wait"`
	Recovery            Spread `json:"recovery"`
	Takeover            Spread `json:"takeover"`
	Askers              Askers `json:"askers"`

	// Districts is empty without a flood. WorstSurface is taken from it.
	Districts    Districts    `json:"districts,omitempty"`
	WorstSurface *WorstMinute `json:"worst_district_minute,omitempty"`

	Calm bool `json:"calm"`
	Shares
	Guards []Guard `json:"guards"`

	Alarms             map[api.AlarmKind]int `json:"alarms"`
	FirstAlarms        []FirstAlarm          `json:"first_alarms,omitempty"`
	MisbehaviourAlarms int                   `json:"misbehaviour_alarms"`
	FalseAlarms        int                   `json:"false_alarms"`
	Liars              []Liar                `json:"lying_storage"`
	Masking            []Masking             `json:"masking"`
	Challenges         Challenges            `json:"challenges"`

	// Story is that of one whole run, so a merged Result has none.
	Story *Story `json:"story,omitempty"`
}

// Shares are the ratios that the guards bound.
type Shares struct {
	Delivered          Ratio `json:"delivered_by_watermark"`
	TwoWitnesses       Ratio `json:"two_witnesses"`
	HealthyComplete    Ratio `json:"healthy_complete"`
	HealthyUnavailable Ratio `json:"healthy_unavailable"`
	HealthySuspect     Ratio `json:"healthy_suspect"`
	Undetermined       Ratio `json:"natural_loss_undetermined"`
	NeedlessGaps       Ratio `json:"needless_gaps"`
	// These are of the staff's queries in a surge whose parts are all healthy.
	WatermarkFresh  Ratio `json:"watermark_within_5s"`
	WatermarkRecent Ratio `json:"watermark_within_12s"`
}

// Guard is a bound that must hold for the figures to count.
type Guard struct {
	Name  string  `json:"name"`
	Share Ratio   `json:"share"`
	Bound float64 `json:"bound"`
	// AtLeast tells a lower bound from an upper one.
	AtLeast bool `json:"at_least"`
	Held    bool `json:"held"`
}

// Surface is the time from taking an alarming reading until a client saw it.
// All includes Attacked and Repaired, and none of them includes NodeDown.
type Surface struct {
	All      Spread `json:"all"`
	Attacked Spread `json:"attacked"`
	NodeDown Spread `json:"node_down"`
	// Repaired is for readings taken from 10 s to 5 min after their storage node was repaired.
	Repaired Spread `json:"repaired"`
	// LostShard is for readings taken in a lost shard before its takeover was due. They are in none of the others.
	LostShard Spread `json:"lost_shard"`
}

// Waits are the staff's, and count from when each query was due. An error is Infinite.
type Waits struct {
	All Spread `json:"all"`
	// Starved is the queries that asked an overloaded node, Elsewhere the rest.
	Starved   Spread `json:"starved"`
	Elsewhere Spread `json:"elsewhere"`
	// Late is how long after it was due each query left. It is part of the wait,
	// and shows whether the load itself was short of CPU.
	Late Spread `json:"sent_late"`
	// WorstWindow is the highest p99 of any ten seconds.
	WorstWindow Took `json:"worst_10s_p99_ms"`
}

func (w *Waits) rank(window *Spread) { w.WorstWindow = max(w.WorstWindow, Took(window.Quantile(0.99))) }

// Liar is a primary that attacked its own subregion's readings.
type Liar struct {
	Subregion int      `json:"subregion"`
	FirstLie  api.Time `json:"first_lie"`
	// Suspect is when a client first saw that label afterwards.
	Suspect *api.Time `json:"suspect"`
	// Unflagged is the parts that were not suspect, of those whose watermark
	// covered a wanted reading that the node had acknowledged and hidden.
	Unflagged Ratio `json:"unflagged"`
}

// Masking is captured sensors' attack on one subregion's alarming readings,
// up to the first misbehaviour alarm there.
type Masking struct {
	Subregion int      `json:"subregion"`
	FirstDrop api.Time `json:"first_drop"`
	// Drops counts resends and digests too; Readings counts each reading once.
	Drops    int       `json:"drops"`
	Readings int       `json:"readings"`
	Alarm    *api.Time `json:"alarm"`
	// Named is when an alarm first named anyone. The rest is about those suspects.
	Named    *api.Time `json:"named"`
	Suspects int       `json:"suspects"`
	Culprit  bool      `json:"culprit_among_suspects"`
}

// Challenges is how often the most challenged node was, by all control processes.
type Challenges struct {
	Node      int     `json:"busiest_node"`
	PerSecond float64 `json:"per_second"`
	// WorstWindow is the highest rate at any node in any ten seconds.
	WorstWindow float64 `json:"worst_10s_per_second"`
}

func (c *Challenges) merge(o Challenges) {
	if o.PerSecond > c.PerSecond || o.PerSecond == c.PerSecond && o.Node < c.Node {
		c.Node, c.PerSecond = o.Node, o.PerSecond
	}
	c.WorstWindow = max(c.WorstWindow, o.WorstWindow)
}

func newResult(calm bool) Result {
	return Result{
		Calm: calm, Verdict: newVerdict(), Streams: NewStreams(),
		Labels: map[api.Label]int{}, Parts: map[api.Label]int{}, Errors: map[string]int{}, Reasons: map[string]int{},
		Alarms: map[api.AlarmKind]int{}, Liars: []Liar{}, Masking: []Masking{},
	}
}

// Merged returns the Result of all the given ones together.
func Merged(results ...*Result) *Result {
	all := newResult(len(results) > 0 && results[0].Calm)
	for _, r := range results {
		all.merge(r)
	}
	all.conclude()
	return &all
}

func (r *Result) merge(o *Result) {
	r.Verdict.merge(&o.Verdict)
	if o.From != 0 {
		earliest(&r.From, o.From)
	}
	if o.FirstComplete != 0 {
		earliest(&r.FirstComplete, o.FirstComplete)
	}
	r.To = max(r.To, o.To)
	r.MisbehaviourAlarms += o.MisbehaviourAlarms
	r.FalseAlarms += o.FalseAlarms
	addCounts(r.Labels, o.Labels)
	addCounts(r.Parts, o.Parts)
	addCounts(r.Errors, o.Errors)
	addCounts(r.Reasons, o.Reasons)
	addCounts(r.Alarms, o.Alarms)
	for i, spread := range o.spreads() {
		r.spreads()[i].Merge(spread)
	}
	for i, guard := range o.guards() {
		r.guards()[i].share.merge(*guard.share)
	}
	r.Waits.WorstWindow = max(r.Waits.WorstWindow, o.Waits.WorstWindow)
	r.Liars = append(r.Liars, o.Liars...)
	r.Masking = append(r.Masking, o.Masking...)
	r.Streams.merge(&o.Streams)
	r.Askers.merge(&o.Askers)
	r.Districts.merge(o.Districts)
	r.Challenges.merge(o.Challenges)
	r.addFirstAlarms(o.FirstAlarms)
}

func addCounts[K comparable](to, from map[K]int) {
	for k, n := range from {
		to[k] += n
	}
}

func (r *Result) spreads() []*Spread {
	return []*Spread{
		&r.Surface.All, &r.Surface.Attacked, &r.Surface.NodeDown, &r.WatermarkLag, &r.HealthyWatermarkLag,
		&r.StreamSurface.All, &r.StreamSurface.Attacked, &r.StreamSurface.NodeDown, &r.Surface.Repaired, &r.StreamSurface.Repaired,
		&r.Waits.All, &r.Waits.Starved, &r.Waits.Elsewhere, &r.Waits.Late, &r.Recovery,
		&r.Takeover, &r.StreamSurface.LostShard,
	}
}

type bound struct {
	name        string
	share       *Ratio
	atLeast     bool
	calm, storm float64
}

// The bounds of the watermark's lag in a surge: its median, and its p99.
const (
	freshWatermark  = 5 * time.Second
	recentWatermark = 12 * time.Second
)

func (s *Shares) guards() []bound {
	return []bound{
		{"delivered by the watermark", &s.Delivered, true, 0.999, 0.995},
		{"two witnesses in a minute", &s.TwoWitnesses, true, 0.98, 0.98},
		{"healthy parts complete", &s.HealthyComplete, true, 0.99, 0.95},
		{"healthy parts unavailable", &s.HealthyUnavailable, false, 0.001, 0.001},
		{"healthy parts suspect", &s.HealthySuspect, false, 0.0001, 0.0001},
		{"natural loss undetermined", &s.Undetermined, false, 0.1, 0.1},
		{"needless gaps", &s.NeedlessGaps, false, 0.01, 0.01},
		{"watermark within 5 s", &s.WatermarkFresh, true, 0.5, 0.5},
		{"watermark within 12 s", &s.WatermarkRecent, true, 0.99, 0.99},
	}
}

// MissedGuards returns the names of those that did not hold.
func (r *Result) MissedGuards() (names []string) {
	for _, g := range r.Guards {
		if !g.Held {
			names = append(names, g.Name)
		}
	}
	return names
}

// conclude works out what follows from the rest of the Result.
func (r *Result) conclude() {
	r.WorstSurface = r.Districts.worst(surfaceOf)
	r.Guards = nil
	for _, b := range r.guards() {
		if r.WatermarkFresh.Of == 0 && (b.share == &r.WatermarkFresh || b.share == &r.WatermarkRecent) {
			continue // only a surge has these
		}
		g := Guard{Name: b.name, Share: *b.share, Bound: b.storm, AtLeast: b.atLeast}
		if r.Calm {
			g.Bound = b.calm
		}
		value := g.Share.Value()
		g.Held = g.Share.Of == 0 || value == g.Bound || (value > g.Bound) == g.AtLeast
		r.Guards = append(r.Guards, g)
	}
}

const mostTexts = 20

var numbers = regexp.MustCompile(`\d[\d.:]*`)

// note counts a text under its first words, without its numbers.
func note(counts map[string]int, text string) {
	text, _, _ = strings.Cut(text[:min(len(text), 200)], "\n")
	text = numbers.ReplaceAllString(text, "N")
	if counts[text] == 0 && len(counts) >= mostTexts {
		text = "other"
	}
	counts[text]++
}
