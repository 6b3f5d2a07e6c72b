package scenario

import (
	"time"

	"example.com/levee/internal/proto/atlas"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/attack"
	"example.com/levee/internal/world/field"
	"example.com/levee/internal/world/radiosim"
	"example.com/levee/internal/world/values"
)

// Version is the version of the file format.
const Version = 1

// Scenario is one run's settings. Its times count from the network's start, or from the end of its past.
type Scenario struct {
	Version     int    `yaml:"version"`
	Name        string `yaml:"name"`
	Description string `yaml:"description"`
	Seed        uint64 `yaml:"seed"`
	// Lasts, unless it is 0, makes the scenario a story: see Last.
	Lasts time.Duration `yaml:"lasts,omitempty"`

	Layout   Layout          `yaml:"layout"`
	Mobility field.Mobility  `yaml:"mobility"`
	Radio    radiosim.Config `yaml:"radio"`
	Values   values.Config   `yaml:"values"`

	Protocol   Protocol   `yaml:"protocol"`
	Deployment Deployment `yaml:"deployment"`
	// Danger is the rules of danger alarms. None means the default ones.
	Danger []Rule `yaml:"danger"`

	Past      Past       `yaml:"past,omitempty"`
	Surge     StormSurge `yaml:"surge,omitempty"`
	Attackers []Attacker `yaml:"attackers"`
	Faults    []Fault    `yaml:"faults"`
	Changes   []Change   `yaml:"changes,omitempty"`
	CPU       CPU        `yaml:"cpu,omitempty"`
	Wear      Wear       `yaml:"wear"`
	Queries   Mix        `yaml:"queries"`
	Hints     []Hint     `yaml:"hints"`
}

// Layout is the levee and its sensors. Lengths are in metres.
type Layout struct {
	Subregions int `yaml:"subregions"`
	// Sensors start in each subregion. Uneven lets the seed vary that number
	// by up to this share, and Sizes sets it for chosen subregions.
	Sensors int     `yaml:"sensors"`
	Uneven  float64 `yaml:"uneven"`
	Sizes   []Size  `yaml:"sizes"`
	Spares  int     `yaml:"spares"`
	// Breaks has the first subregion of each levee but the first.
	Breaks []int `yaml:"breaks,omitempty"`
	// FlashKB is each sensor's flash for its readings.
	FlashKB int `yaml:"flash_kb"`

	Length float64 `yaml:"length"`
	Width  float64 `yaml:"width"`
	Range  float64 `yaml:"range"`

	Stretches []Stretch `yaml:"stretches"`
	// lines are those of the Stretches, once their files have been read.
	lines     []atlas.Line
	Districts []District `yaml:"districts,omitempty"`
}

// Size is the number of sensors in some subregions.
type Size struct {
	Subregions field.Subregions `yaml:"subregions"`
	Sensors    int              `yaml:"sensors"`
}

// Protocol is the settings of honest nodes. See roster.Config.
type Protocol struct {
	Period         time.Duration `yaml:"period"`
	Witnesses      int           `yaml:"witnesses"`
	Encoding       string        `yaml:"encoding"`
	Routing        string        `yaml:"routing"`
	TransmitBudget float64       `yaml:"transmit_budget"`
	roster.Sleep   `yaml:",inline"`
	Pressure       Scale         `yaml:"pressure"`
	Moisture       Scale         `yaml:"moisture"`
	Lag            time.Duration `yaml:"lag"`
	Deadline       time.Duration `yaml:"deadline"`
	Retention      time.Duration `yaml:"retention"`
	SealAfter      time.Duration `yaml:"seal_after"`
	Remind         time.Duration `yaml:"remind"`
}

// Scale is one kind's alarm limits and band edges, in kPa or percent. A value
// above High or below Low is alarming; nil is no limit. With no Edges,
// bands are 5 wide.
type Scale struct {
	High  *float64  `yaml:"high"`
	Low   *float64  `yaml:"low"`
	Edges []float64 `yaml:"edges,flow"`
}

// Deployment is how the nodes are spread over processes, and what joins them.
type Deployment struct {
	// ShardSize is the subregions of one control shard, Replicas its processes.
	ShardSize int `yaml:"shard_size"`
	Replicas  int `yaml:"replicas"`
	// Standby gives each shard a dormant control process too, and Gateways is how many of those there are.
	// Where they are not set, the network's width decides: see Reserves.
	Standby  *bool `yaml:"standby,omitempty"`
	Gateways *int  `yaml:"gateways,omitempty"`
	// SensorsPerProcess is 1 for a process each, or 0 to let them share. A process each lets a sensor
	// crash alone, as a real one does. It is off because the default network would need over 40,000
	// processes. Turn it on to strike single sensors of a small one. Neither its gain nor its cost
	// was measured, and it has no entry of its own; journal/supervisor.md has how processes are run.
	SensorsPerProcess int      `yaml:"sensors_per_process"`
	Backhaul          Backhaul `yaml:"backhaul"`
	Sites             Sites    `yaml:"sites"`
	// Webhook is the URL that alarms are posted to, if any.
	Webhook string `yaml:"webhook"`
}

// Attacker is one attack in each of some subregions. A For of 0 lasts to the end.
type Attacker struct {
	attack.Config `yaml:",inline"`
	Subregions    field.Subregions `yaml:"subregions"`
	At            time.Duration    `yaml:"at,omitempty"`
	For           time.Duration    `yaml:"for,omitempty"`
}

// Default returns the full network in calm weather.
func Default() *Scenario {
	c := roster.DefaultConfig(0, 200)
	return &Scenario{
		Version: Version, Seed: 1,
		Layout: Layout{
			Subregions: len(c.Sensors), Sensors: c.Sensors[0], Spares: c.Spares, FlashKB: 512,
			Length: c.Length, Width: c.Width, Range: c.Range,
		},
		Mobility: field.DefaultMobility(), Radio: radiosim.DefaultConfig(), Values: values.DefaultConfig(),
		Protocol: Protocol{
			Period: c.Period, Witnesses: c.Witnesses, Encoding: c.Encoding, Routing: c.Routing,
			TransmitBudget: c.TransmitBudget, Sleep: c.Sleep, Lag: c.Lag, Deadline: c.Deadline, Retention: c.Retention, SealAfter: c.SealAfter, Remind: c.Remind,
			Pressure: scaleOf(c.Scales[roster.Pressure]), Moisture: scaleOf(c.Scales[roster.Moisture]),
		},
		Deployment: Deployment{ShardSize: c.ShardSize, Replicas: c.Replicas},
		Wear:       defaultWear(),
		Queries:    DefaultMix(),
	}
}

// Attacks returns one Attack for each attacker and subregion.
func (s *Scenario) Attacks(plan *roster.Plan) []attack.Attack {
	var attacks []attack.Attack
	for _, a := range s.Attackers {
		from, until := s.Present(plan).Add(a.At), roster.Never
		if a.For > 0 {
			until = from.Add(a.For)
		}
		for _, sub := range a.Subregions.In(plan.Subregions()) {
			attacks = append(attacks, attack.Attack{Config: a.Config, Subregion: sub, From: from, Until: until})
		}
	}
	return attacks
}

// Field returns where the sensors are and what they measure.
func (s *Scenario) Field(plan *roster.Plan) (*field.Field, error) {
	source, err := s.source(plan)
	if err != nil {
		return nil, err
	}
	return field.New(plan, s.Seed, s.Mobility, source.Probe)
}

func (s *Scenario) source(plan *roster.Plan) (*values.Source, error) {
	source, err := values.New(s.Water(plan), s.Seed, plan)
	if err == nil {
		source.GivePast(s.Past.For, s.Past.Overrun, s.pastSurges(plan))
	}
	return source, err
}

// WithoutSecrets returns a copy that lacks what only a control process may know.
func (s *Scenario) WithoutSecrets() *Scenario {
	plain := *s
	plain.Deployment.Webhook = ""
	return &plain
}
