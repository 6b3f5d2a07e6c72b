package deploy

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// Move takes a process from one machine to another.
type Move struct {
	Who      message.Addr
	From, To string
}

func (m Move) String() string { return fmt.Sprintf("%s from %s to %s", m.Who, m.From, m.To) }

// replan returns the moves that put every process on one of the wanted machines,
// and that even out their storage and control processes. It gives nothing to a
// machine that does not answer, and takes nothing from one that is still wanted.
func (p Placement) replan(wanted []Host, answers func(host string) bool) (moves []Move, _ error) {
	// Storage moves last: a node is up only once its radio runs, and only a control process can tell that it is.
	for _, role := range []message.Role{message.Radio, message.Sensors, message.Control, message.Storage} {
		if role == message.Control {
			ofCenter, err := p.replanCenter(wanted, answers)
			if err != nil {
				return nil, err
			}
			moves = append(moves, ofCenter...)
			continue
		}
		s := p.newSeating(role, wanted, answers)
		if role == message.Sensors {
			s.followRadios(moves)
		}
		if !s.fill() && (role != message.Storage || !s.reseat()) {
			return nil, fmt.Errorf("too few of the machines that may run %s answer, to keep its copies apart", role)
		}
		for role == message.Storage && s.even() { // to move the others costs readings
			continue
		}
		for i, h := range s.seats {
			if who := (message.Addr{Role: role, Index: i}); s.hosts[h].Name != p.HostOf(who) {
				moves = append(moves, Move{who, p.HostOf(who), s.hosts[h].Name})
			}
		}
	}
	return moves, nil
}

// replanCenter is replan for replicas, standbys and gateways.
func (p Placement) replanCenter(wanted []Host, answers func(host string) bool) (moves []Move, _ error) {
	c := p.presentCenter(wanted, answers)
	if err := c.fill(); err != nil {
		return nil, err
	}
	c.improve()
	for _, who := range p.Center() {
		if to := c.seats[who].Name; to != p.HostOf(who) {
			moves = append(moves, Move{who, p.HostOf(who), to})
		}
	}
	return moves, c.check()
}

// apartFrom returns the processes that have copies of this one's data, and so must not share its machine. For a standby they are the replicas.
func (l Layout) apartFrom(who message.Addr) (indexes []int) {
	switch who.Role {
	case message.Storage:
		indexes = slices.Collect(l.Plan.Widen(l.Served(who), roster.StorageReach).All)
	case message.Control:
		indexes = slices.Clone(l.Plan.ReplicasOf(l.Plan.Serves(who.Index)))
	}
	return slices.DeleteFunc(indexes, func(i int) bool { return i == who.Index })
}

// seating is the radio, sensors or storage processes while they are given machines.
type seating struct {
	Placement
	role message.Role
	// hosts may run the role. answers and load go with it.
	hosts   []Host
	answers []bool
	load    []int
	// seats has each process's place in hosts, and before the one that it had.
	seats, before []int
}

const unseated = -1

func (p Placement) newSeating(role message.Role, wanted []Host, answers func(string) bool) *seating {
	s := &seating{Placement: p, role: role, hosts: hostsByRole(wanted)[role], seats: slices.Repeat([]int{unseated}, p.Count(role))}
	s.load = make([]int, len(s.hosts))
	places := map[string]int{}
	for h, host := range s.hosts {
		places[host.Name], s.answers = h, append(s.answers, answers(host.Name))
	}
	for i := range s.seats {
		who := message.Addr{Role: role, Index: i}
		if h, stays := places[p.HostOf(who)]; stays {
			s.put(i, h)
		}
	}
	// An interrupted reseat may have left neighbours together.
	s.before = slices.Clone(s.seats)
	for i, h := range s.seats {
		if h != unseated && s.answers[h] && !s.fits(i, h) {
			s.seats[i] = unseated
			s.load[h]--
		}
	}
	return s
}

func (s *seating) put(i, h int) {
	if s.seats[i] != unseated {
		s.load[s.seats[i]]--
	}
	s.seats[i] = h
	s.load[h]++
}

func (s *seating) fits(i, h int) bool {
	return !slices.ContainsFunc(s.apartFrom(message.Addr{Role: s.role, Index: i}), func(j int) bool { return s.seats[j] == h })
}

// emptiest returns the machine with the fewest processes, and fewer than limit, that can take this one.
func (s *seating) emptiest(i, limit int) int {
	best := unseated
	for h := range s.hosts {
		if s.load[h] < limit && s.answers[h] && s.fits(i, h) {
			best, limit = h, s.load[h]
		}
	}
	return best
}

// followRadios sends sensors that must move after their radio, if its new machine may run them.
func (s *seating) followRadios(moves []Move) {
	for i := range s.seats {
		radio := message.Addr{Role: message.Radio, Index: s.RadioOf(s.Served(message.Addr{Role: s.role, Index: i}).First)}
		moved := slices.IndexFunc(moves, func(m Move) bool { return m.Who == radio })
		if s.seats[i] != unseated || moved < 0 {
			continue
		}
		if h := slices.IndexFunc(s.hosts, func(h Host) bool { return h.Name == moves[moved].To }); h >= 0 {
			s.put(i, h)
		}
	}
}

// fill seats the processes that have no machine, and moves no other. For storage,
// five machines that answer are always enough, since a node has four neighbours.
func (s *seating) fill() bool {
	for i := range s.seats {
		if s.seats[i] != unseated {
			continue
		}
		h := s.emptiest(i, math.MaxInt)
		if h == unseated {
			return false
		}
		s.put(i, h)
	}
	return true
}

// reseat finds the fewest moves that keep any three storage nodes in a row on three machines.
func (s *seating) reseat() bool {
	type lastTwo [2]int
	type way struct {
		moves, seat int
		earlier     *way
	}
	var open []int
	for h := range s.hosts {
		if s.answers[h] {
			open = append(open, h)
		}
	}
	inOrder := func(a, b lastTwo) int { return slices.Compare(a[:], b[:]) }
	ways := map[lastTwo]*way{{unseated, unseated}: {}}
	for _, stay := range s.before {
		choices, longer := open, map[lastTwo]*way{}
		if stay != unseated && !s.answers[stay] {
			choices = []int{stay}
		}
		for _, last := range slices.SortedFunc(maps.Keys(ways), inOrder) {
			for _, h := range choices {
				next, key := &way{ways[last].moves, h, ways[last]}, lastTwo{last[1], h}
				if h != stay {
					next.moves++
				}
				if h != last[0] && h != last[1] && (longer[key] == nil || next.moves < longer[key].moves) {
					longer[key] = next
				}
			}
		}
		ways = longer
	}
	if len(ways) == 0 {
		return false
	}
	best := ways[slices.MinFunc(slices.SortedFunc(maps.Keys(ways), inOrder), func(a, b lastTwo) int { return ways[a].moves - ways[b].moves })]
	for i := len(s.seats) - 1; i >= 0; i, best = i-1, best.earlier {
		s.put(i, best.seat)
	}
	return true
}

// even moves processes, from the fullest machines first, to those that have
// less than their share. It reports whether it moved any.
func (s *seating) even() (moved bool) {
	seated := 0
	for _, load := range s.load {
		seated += load
	}
	fair := seated / len(s.hosts)
	for level := slices.Max(s.load); level > fair && slices.Min(s.load) < fair; level-- {
		for i, from := range s.seats {
			if from == unseated || s.load[from] != level || !s.answers[from] {
				continue
			}
			if to := s.emptiest(i, min(level-1, fair)); to != unseated {
				s.put(i, to)
				moved = true
			}
		}
	}
	return moved
}

// nextRound splits off the moves that can be made at once: those of one role that
// share no log and no shard. One that would put neighbours on one machine, until a
// later move parts them, is made only if no other can be.
func (p Placement) nextRound(moves []Move) (round, rest []Move) {
	for _, m := range moves {
		apart := p.apartFrom(m.Who)
		crowds := slices.ContainsFunc(apart, func(i int) bool { return p.HostOf(message.Addr{Role: m.Who.Role, Index: i}) == m.To })
		clashes := slices.ContainsFunc(round, func(o Move) bool { return slices.Contains(apart, o.Who.Index) })
		if m.Who.Role != moves[0].Who.Role || crowds || clashes || len(round) == maxRound {
			rest = append(rest, m)
		} else {
			round = append(round, m)
		}
	}
	if round == nil {
		return moves[:1], moves[1:]
	}
	return round, rest
}

// maxRound bounds the stores that are copied, and the subregions that are unavailable, at once.
const maxRound = 16
