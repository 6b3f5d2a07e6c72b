package scenario

import (
	"fmt"
	"strconv"
	"strings"

	"example.com/levee/internal/proto/message"
)

// Role is a kind of thing that a fault can strike: a kind of process, or one of four more.
type Role = message.Role

// The roles. The first five are processes.
const (
	Storage = message.Storage
	Control = message.Control
	Radio   = message.Radio
	Sensors = message.Sensors
	Gateway = message.Gateway
	// Cluster is every process at once. It has no index.
	Cluster Role = "cluster"
	// Site is one control process of every shard: see Sites.
	Site Role = "site"
	// Sensor is one sensor in the field, by id.
	Sensor = message.Sensor
	// Subregion is the sensors whose home it is, or Fault.Share of them.
	Subregion Role = "subregion"
)

// Target is what a fault strikes. As text it reads "storage 43", or
// "storage 5-14" for a run of neighbouring storage nodes or subregions.
type Target struct {
	Role  Role
	Index int
	// More is how many after Index belong to the run.
	More int
}

// ParseTarget is the inverse of Target.String.
func ParseTarget(text string) (Target, error) {
	role, number, _ := strings.Cut(strings.TrimSpace(text), " ")
	if Role(role) == Cluster && number == "" {
		return Target{Role: Cluster}, nil
	}
	first, last, isRun := strings.Cut(number, "-")
	index, err := strconv.Atoi(strings.TrimSpace(first))
	if _, known := actions[Role(role)]; !known || Role(role) == Cluster || err != nil {
		return Target{}, fmt.Errorf("%q is not a target: use storage, control, gateway, site, radio, sensors, sensor or subregion with a number, or cluster", text)
	}
	t := Target{Role: Role(role), Index: index}
	if !isRun {
		return t, nil
	}
	end, err := strconv.Atoi(strings.TrimSpace(last))
	if t.Role != Storage && t.Role != Subregion || err != nil || end < index {
		return Target{}, fmt.Errorf("%q is not a run: only storage and subregion take one, from the first to the last, as in storage 5-14", text)
	}
	t.More = end - index
	return t, nil
}

// Last returns the index at which a run ends, or that of a single target.
func (t Target) Last() int { return t.Index + t.More }

// Name returns a single target as the truth log has it.
func (t Target) Name() message.Name {
	if t.Role == Cluster {
		return message.Name(t.Role)
	}
	return message.NameOf(t.Role, t.Index)
}

func (t Target) String() string {
	if t.More > 0 {
		return fmt.Sprintf("%s-%d", t.Name(), t.Last())
	}
	return string(t.Name())
}

// MarshalText implements encoding.TextMarshaler.
func (t Target) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Target) UnmarshalText(text []byte) (err error) {
	*t, err = ParseTarget(string(text))
	return err
}

// Process returns the address of a target that is one process.
func (t Target) Process() message.Addr { return message.Addr{Role: t.Role, Index: t.Index} }

// Includes reports whether the target names that process, alone or in its run.
func (t Target) Includes(who message.Addr) bool {
	return who.Role == t.Role && who.Index >= t.Index && who.Index <= t.Last()
}

// InField reports whether the target is sensors in the field, not a process.
func (t Target) InField() bool { return t.Role == Sensor || t.Role == Subregion }
