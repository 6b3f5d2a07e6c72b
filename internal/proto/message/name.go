package message

import (
	"fmt"
	"strconv"
	"strings"

	"example.com/levee/internal/proto/roster"
)

// Sensor is the role of one sensor in the field. It is no process.
const Sensor Role = "sensor"

// Name is a node as alarms, the operator log and the truth log name it, such as
// "sensor 12" or "storage 3". The text is stored and published, so it cannot change.
type Name string

// NameOf returns the name of the node with that number in its role.
func NameOf(role Role, index int) Name { return Name(fmt.Sprintf("%s %d", role, index)) }

// SensorName returns a sensor's.
func SensorName(id roster.SensorID) Name { return NameOf(Sensor, int(id)) }

// StorageName returns that of a subregion's storage node.
func StorageName(subregion int) Name { return NameOf(Storage, subregion) }

// Name returns a process's.
func (a Addr) Name() Name { return NameOf(a.Role, a.Index) }

// Split is the inverse of NameOf. A name without a number is all role, with the index -1.
func (n Name) Split() (_ Role, index int) {
	role, number, _ := strings.Cut(string(n), " ")
	index, err := strconv.Atoi(number)
	if err != nil {
		return Role(n), -1
	}
	return Role(role), index
}

// Texts returns names as the public API has them. It is never nil.
func Texts(names []Name) []string {
	texts := make([]string, len(names))
	for i, n := range names {
		texts[i] = string(n)
	}
	return texts
}
