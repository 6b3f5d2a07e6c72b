package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/backhaul"
	"example.com/levee/internal/world/damage"
)

// Action is what a fault does, or what repairs one.
type Action string

// The actions.
const (
	// Kill stops a process without warning. A killed sensor is dead.
	Kill Action = "kill"
	// Restart kills the target if it runs, and starts it. A sensor reboots.
	Restart Action = "restart"
	Pause   Action = "pause"
	Resume  Action = "resume"
	// Wipe kills a process and empties its data, not its keys.
	Wipe Action = "wipe"
	// PowerLoss kills a process and loses the writes that it has not synced.
	PowerLoss Action = "power-loss"
	// Snapshot copies a process's data and disturbs nothing. Rollback kills
	// the process and puts the latest copy back: an old disk.
	Snapshot Action = "snapshot"
	Rollback Action = "rollback"
	// Corrupt kills a process and harms one file of its store: see Fault.File and Fault.Harm.
	Corrupt Action = "corrupt"
	// Cut severs Fault.From in Fault.Direction.
	Cut Action = "cut"
	// Slow leaves a process Fault.CPU of its time and adds Fault.Delay to each sync.
	Slow Action = "slow"
	// Degrade puts a site behind a poor link, to storage and to the other sites: see Fault.Link.
	Degrade Action = "degrade"
	// FillDisk makes every write fail.
	FillDisk Action = "fill-disk"
	// SkewClock sets a process's clock Fault.Offset ahead, and has it stand still for Fault.Stop.
	SkewClock Action = "skew-clock"
	// Strand puts sensors out of everyone's radio reach. They go on measuring.
	Strand Action = "strand"
	// Heal ends Cut, Slow, Degrade, FillDisk, SkewClock and Strand.
	Heal Action = "heal"
	// Enroll switches a sensor on and has an operator enrol it. Retire
	// switches it off and has an operator retire it.
	Enroll Action = api.VerbEnroll
	Retire Action = api.VerbRetire
	// Revoke has an operator revoke a sensor, which stays on.
	Revoke Action = api.VerbRevoke
	// Rekey has an operator rekey a process, which keeps its old keys until it is
	// next started. A thief goes on using a storage node's. It is for the simulator.
	Rekey Action = api.VerbRekey
	// Move has an operator move a process. Until it is next started it is the one left on
	// the old machine, which its peers refuse as they hear of that. It is for the simulator.
	Move Action = api.VerbMove
)

// actions lists what can be done to each role.
var actions = map[Role][]Action{
	Storage:   {Kill, Restart, Pause, Resume, Wipe, PowerLoss, Snapshot, Rollback, Corrupt, Cut, Slow, FillDisk, SkewClock, Heal, Rekey, Move},
	Control:   {Kill, Restart, Pause, Resume, Wipe, PowerLoss, Snapshot, Rollback, Corrupt, Cut, Slow, FillDisk, SkewClock, Heal, Rekey, Move},
	Gateway:   {Kill, Restart, Pause, Resume, Cut, Slow, SkewClock, Heal},
	Site:      {Kill, Restart, Pause, Resume, Wipe, PowerLoss, Cut, Slow, Degrade, Heal},
	Radio:     {Kill, Restart, Pause, Resume},
	Sensors:   {Kill, Restart, Pause, Resume},
	Cluster:   {Kill, Restart, PowerLoss},
	Sensor:    {Kill, Restart, Strand, Heal, Enroll, Retire, Revoke},
	Subregion: {Kill, Restart, Strand, Heal, Retire, Enroll},
}

// repairs gives the action that ends each lasting one.
var repairs = map[Action]Action{
	Kill: Restart, Wipe: Restart, PowerLoss: Restart, Rollback: Restart, Corrupt: Restart, Rekey: Restart, Move: Restart, Pause: Resume,
	Cut: Heal, Slow: Heal, Degrade: Heal, FillDisk: Heal, SkewClock: Heal, Strand: Heal, Retire: Enroll,
}

// ActionsOn returns what can be done to a role.
func ActionsOn(r Role) []Action { return slices.Clone(actions[r]) }

// Links names whom a Cut separates its target from. Empty means all.
type Links string

// The links. BackupLinks are those to other storage nodes. BackhaulLinks are
// those and ControlLinks: all but the radio.
const (
	AllLinks      Links = "all"
	ControlLinks  Links = "control"
	BackupLinks   Links = "backup"
	BackhaulLinks Links = "backhaul"
	RadioLink     Links = "radio"
)

// Direction is the way a Cut blocks, as its target sees it. Empty means both.
type Direction string

// The directions.
const (
	Both     Direction = "both"
	Inbound  Direction = "in"
	Outbound Direction = "out"
)

// Fault is something that goes wrong, or its repair. Scenario files, `levee
// fault`, the supervisor and the simulation all use it.
type Fault struct {
	What Action `yaml:"what" json:"what"`
	Who  Target `yaml:"who" json:"who"`
	// At counts from the network's start.
	At time.Duration `yaml:"at" json:"at,omitempty"`
	// For is how long until the repair. Zero leaves the fault in place.
	For time.Duration `yaml:"for,omitempty" json:"for,omitempty"`

	From      Links         `yaml:"from,omitempty" json:"from,omitempty"`
	Direction Direction     `yaml:"direction,omitempty" json:"direction,omitempty"`
	CPU       float64       `yaml:"cpu,omitempty" json:"cpu,omitempty"`
	Delay     time.Duration `yaml:"delay,omitempty" json:"delay,omitempty"`
	Offset    time.Duration `yaml:"offset,omitempty" json:"offset,omitempty"`
	Stop      time.Duration `yaml:"stop,omitempty" json:"stop,omitempty"`
	RoundTrip time.Duration `yaml:"round_trip,omitempty" json:"round_trip,omitempty"`
	Jitter    time.Duration `yaml:"jitter,omitempty" json:"jitter,omitempty"`
	Loss      float64       `yaml:"loss,omitempty" json:"loss,omitempty"`
	Mbits     float64       `yaml:"mbits,omitempty" json:"mbits,omitempty"`
	// Since is when a Stop began. It is set as the fault is done.
	Since roster.Time `yaml:"-" json:"since,omitempty"`
	// Age makes a scenario take a Snapshot this long before its Rollback.
	Age time.Duration `yaml:"age,omitempty" json:"age,omitempty"`
	// File is a pattern, such as "MANIFEST-*", whose newest match Corrupt harms.
	// It and Harm are drawn if empty.
	File string      `yaml:"file,omitempty" json:"file,omitempty"`
	Harm damage.Kind `yaml:"harm,omitempty" json:"harm,omitempty"`
	// Share is the part of a Subregion's sensors that is struck. Zero means all.
	Share float64 `yaml:"share,omitempty" json:"share,omitempty"`
	// OrderOnly leaves the sensors of a Retire or Enroll as they are: only the operator acts.
	// It lets a scenario test an order that is wrong about its sensor, which has no gain to measure.
	// It is off because an order usually goes with the work in the field. Turn it on to retire a
	// working sensor or enroll a dead one, as in journal/independent-check.md.
	OrderOnly bool `yaml:"order_only,omitempty" json:"order_only,omitempty"`
}

func (f Fault) String() string { return fmt.Sprintf("%s %s", f.What, f.Who) }

// Each returns the fault once for each node of its run, or else alone.
func (f Fault) Each() (single []Fault) {
	for i := f.Who.Index; i <= f.Who.Last(); i++ {
		one := f
		one.Who = Target{Role: f.Who.Role, Index: i}
		single = append(single, one)
	}
	return single
}

// Blocks reports whether a Cut stops traffic on those links in that direction.
func (f Fault) Blocks(links Links, d Direction) bool {
	severed := slices.Contains([]Links{"", AllLinks, links}, f.From) || f.From == BackhaulLinks && links != RadioLink
	return f.What == Cut && severed && slices.Contains([]Direction{"", Both, d}, f.Direction)
}

// Starvation returns what a Slow fault leaves: the share of time that the
// process runs, and the delay of each sync. With neither set, it is a tenth
// and 200 ms.
func (f Fault) Starvation() (cpu float64, delay time.Duration) {
	if f.CPU == 0 && f.Delay == 0 {
		return 0.1, 200 * time.Millisecond
	}
	return cmp.Or(f.CPU, 1), f.Delay
}

// IsOrder reports whether an operator has a part in the action.
func (f Fault) IsOrder() bool { return f.What == Retire || f.What == Enroll || f.What == Revoke }

// Repair returns the step that ends the fault, timed For after it.
func (f Fault) Repair() (Fault, bool) {
	what, ok := repairs[f.What]
	return Fault{What: what, Who: f.Who, At: f.At + f.For, Share: f.Share, OrderOnly: f.OrderOnly}, ok
}

// Victims returns the sensors that a fault in the field strikes. A share is a
// run of ids, so it holds both kinds of sensor, and a repair finds the same ones.
func (f Fault) Victims(plan *roster.Plan) []roster.SensorID {
	switch f.Who.Role {
	case Sensor:
		return []roster.SensorID{roster.SensorID(f.Who.Index)}
	case Subregion:
		n := float64(plan.Sensors[f.Who.Index]) * cmp.Or(f.Share, 1)
		return plan.Members(f.Who.Index)[:max(1, int(n+0.5))]
	default:
		return nil
	}
}

// Check reports why the fault makes no sense in that network. It leaves the
// indices of radio and sensors processes to CheckAmong.
func (f Fault) Check(plan *roster.Plan) error { return f.CheckAmong(plan, 0) }

// CheckAmong is Check for whoever has placed a given number of processes of the target's role.
func (f Fault) CheckAmong(plan *roster.Plan, processes int) error {
	allowed, known := actions[f.Who.Role]
	_, lasting := repairs[f.What]
	count := map[Role]int{
		Storage: plan.Subregions(), Subregion: plan.Subregions(), Control: plan.Controls(), Radio: processes, Sensors: processes,
		Sensor: plan.IDs(), Site: plan.Replicas, Gateway: plan.Gateways,
	}[f.Who.Role]
	switch {
	case !known:
		return errors.New(`a fault needs a target, such as "who: storage 43"`)
	case !slices.Contains(allowed, f.What):
		return fmt.Errorf("%q cannot be done to %s: use one of %v", f.What, f.Who, allowed)
	case f.Who.Role == Gateway && count == 0:
		return errors.New("the network has no gateways, since each control process has one built in")
	case f.Who.Index < 0 || count > 0 && f.Who.Last() >= count:
		return fmt.Errorf("there is no %s %d: the last is %[1]s %[3]d", f.Who.Role, f.Who.Last(), count-1)
	case f.Who.Role == Control && !plan.HasControl(f.Who.Index):
		return fmt.Errorf("control %d has been removed", f.Who.Index)
	case f.At < 0 || f.For < 0 || f.Delay < 0 || f.Age < 0 || f.Stop < 0:
		return errors.New("at, for, delay, stop and age cannot be negative")
	case f.For > 0 && !lasting:
		return fmt.Errorf("%s does not last, so it takes no \"for\"", f.What)
	}
	return f.checkOptions()
}

func (f Fault) checkOptions() error {
	_, badPattern := path.Match(f.File, "")
	switch {
	case (f.From != "" || f.Direction != "") && f.What != Cut:
		return errors.New("only cut takes from and direction")
	case !slices.Contains([]Links{"", AllLinks, ControlLinks, BackupLinks, BackhaulLinks, RadioLink}, f.From):
		return fmt.Errorf("unknown links %q: use all, control, backup, backhaul or radio", f.From)
	case f.Who.Role == Control && f.From != "" && f.From != AllLinks && f.From != BackhaulLinks:
		return errors.New("a control process can only be cut from all, or from the backhaul")
	case !slices.Contains([]Direction{"", Both, Inbound, Outbound}, f.Direction):
		return fmt.Errorf("unknown direction %q: use both, in or out", f.Direction)
	case (f.CPU != 0 || f.Delay != 0) && f.What != Slow:
		return errors.New("only slow takes cpu and delay")
	case !(f.CPU >= 0 && f.CPU <= 1 && f.Share >= 0 && f.Share <= 1):
		return errors.New("cpu and share go from 0 to 1")
	case (f.Offset != 0 || f.Stop != 0) != (f.What == SkewClock):
		return errors.New("skew-clock needs an offset or a stop, and nothing else takes them")
	case (f.Link() != backhaul.Link{}) != (f.What == Degrade):
		return errors.New("degrade needs a round trip, jitter, loss or mbits, and nothing else takes them")
	case f.Age != 0 && f.What != Rollback:
		return errors.New("only rollback takes an age")
	case f.Age > f.At:
		return fmt.Errorf("a rollback at %v cannot go back %v", f.At, f.Age)
	case (f.File != "" || f.Harm != "") && f.What != Corrupt:
		return errors.New("only corrupt takes file and harm")
	case badPattern != nil:
		return fmt.Errorf("file %q: %w", f.File, badPattern)
	case f.Harm != "" && !slices.Contains(damage.Kinds, f.Harm):
		return fmt.Errorf("unknown harm %q: use one of %v", f.Harm, damage.Kinds)
	case f.OrderOnly && f.What != Retire && f.What != Enroll:
		return errors.New("only retire and enroll take order_only")
	case f.Share != 0 && f.Who.Role != Subregion:
		return errors.New("only a subregion takes a share")
	}
	return f.Link().Check("a site's")
}

// Timeline returns the faults as single steps in order of time, each on one
// target, with the repairs and snapshots that For and Age imply.
func Timeline(faults []Fault) []Fault {
	var single, steps []Fault
	for _, f := range faults {
		single = append(single, f.Each()...)
	}
	for _, f := range single {
		if f.Age > 0 {
			steps = append(steps, Fault{What: Snapshot, Who: f.Who, At: f.At - f.Age})
		}
		repair, lasting := f.Repair()
		lasting = lasting && f.For > 0
		f.For, f.Age = 0, 0
		steps = append(steps, f)
		if lasting {
			steps = append(steps, repair)
		}
	}
	slices.SortStableFunc(steps, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	return steps
}
