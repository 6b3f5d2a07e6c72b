package revision

import "maps"

// Placement is how the machines, and where processes run, differ from the
// network's first plan. A revision holds only the entries that it changes.
type Placement struct {
	// Machines is by name, and has every machine that a Seat names.
	Machines map[string]Machine `json:"machines,omitempty"`
	// Seats has each process that has moved, by its name.
	Seats map[string]Seat `json:"seats,omitempty"`
}

// Machine is one line of the list of machines.
type Machine struct {
	Address string   `json:"address"`
	Port    int      `json:"port"`
	Roles   []string `json:"roles,omitempty"`
	Site    string   `json:"site,omitempty"`
	Removed bool     `json:"removed,omitempty"`
	// Earlier is where it was before, newest first. It stays there until it hears of the change.
	Earlier []Endpoint `json:"earlier,omitempty"`
	// Version counts the changes to the line. The highest counts.
	Version int `json:"version"`
	// Generation is the least that the machine's own certificate may have. It rises when
	// the name is listed anew, and when a process is rekeyed there. Rekeyed names the last that was.
	Generation int    `json:"generation,omitempty"`
	Rekeyed    string `json:"rekeyed,omitempty"`
}

// Endpoint is a machine's address and first port.
type Endpoint struct {
	Address string `json:"address"`
	Port    int    `json:"port"`
}

// Seat is where a process runs.
type Seat struct {
	Who     Process `json:"who"`
	Machine string  `json:"machine"`
	// Offset is its port, counted from the machine's first.
	Offset int `json:"offset"`
	// Moves counts its moves, and the highest counts. Each raises its Generation,
	// so that the certificate that it leaves behind is refused.
	Moves int `json:"moves"`
	// Rekeys is how often it had been rekeyed when it came.
	Rekeys int `json:"rekeys,omitempty"`
}

// With returns a copy that has the newer of each entry.
func (p Placement) With(other Placement) Placement {
	both := Placement{maps.Clone(p.Machines), maps.Clone(p.Seats)}
	both.add(other)
	return both
}

func (p *Placement) add(other Placement) {
	if p.Machines == nil || p.Seats == nil {
		first := *p
		p.Machines, p.Seats = map[string]Machine{}, map[string]Seat{}
		p.add(first)
	}
	for name, machine := range other.Machines {
		held := p.Machines[name]
		line, proof := held, held
		if machine.Version >= held.Version {
			line = machine
		}
		if machine.Generation >= held.Generation {
			proof = machine
		}
		line.Generation, line.Rekeyed = proof.Generation, proof.Rekeyed
		p.Machines[name] = line
	}
	for name, seat := range other.Seats {
		if seat.Moves >= p.Seats[name].Moves {
			p.Seats[name] = seat
		}
	}
}

// NewMove returns the change that takes a process to a port of a machine.
func NewMove(s *State, who Process, name string, to Machine, offset int) Change {
	seat := Seat{Who: who, Machine: name, Offset: offset, Moves: s.Placement.Seats[who.String()].Moves + 1, Rekeys: s.Rekeys(who)}
	return Change{Place: &Placement{Machines: map[string]Machine{name: to}, Seats: map[string]Seat{who.String(): seat}}}
}
