package deploy

import (
	"maps"
	"math"
	"slices"

	"example.com/levee/internal/proto/message"
)

// seating is the radio, sensors or storage processes while they are given machines.
type seating struct {
	Placement
	role message.Role
	// hosts may run the role. answers and load go with it.
	hosts   []Host
	answers []bool
	load    []int
	// shards counts each machine's processes by shard.
	shards []map[int]int
	// seats has each process's place in hosts, and before the one that it had.
	seats, before []int
}

const unseated = -1

func (p Placement) newSeating(role message.Role, wanted []Host, answers func(string) bool) *seating {
	s := &seating{Placement: p, role: role, hosts: hostsByRole(wanted)[role], seats: slices.Repeat([]int{unseated}, p.Count(role))}
	s.load = make([]int, len(s.hosts))
	places := map[string]int{}
	for h, host := range s.hosts {
		s.shards = append(s.shards, map[int]int{})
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
			s.lift(i)
		}
	}
	return s
}

func (s *seating) shardOf(i int) int {
	return s.Plan.ShardOf(s.Served(message.Addr{Role: s.role, Index: i}).First)
}

// lift takes a process off its machine, if it has one.
func (s *seating) lift(i int) {
	h, shard := s.seats[i], s.shardOf(i)
	if h == unseated {
		return
	}
	s.seats[i] = unseated
	s.load[h]--
	if s.shards[h][shard]--; s.shards[h][shard] == 0 {
		delete(s.shards[h], shard)
	}
}

func (s *seating) put(i, h int) {
	s.lift(i)
	s.seats[i] = h
	s.load[h]++
	s.shards[h][s.shardOf(i)]++
}

// fairLoad is how many processes each machine would have if all had as many, rounded down.
func (s *seating) fairLoad() int { return len(s.seats) / len(s.hosts) }

// widens reports whether a storage node would be the first of its shard on a machine that has others.
func (s *seating) widens(i, h int) bool {
	return s.role == message.Storage && s.load[h] > 0 && s.shards[h][s.shardOf(i)] == 0
}

func (s *seating) fits(i, h int) bool {
	return !slices.ContainsFunc(s.apartFrom(message.Addr{Role: s.role, Index: i}), func(j int) bool { return s.seats[j] == h })
}

// emptiest returns the machine with the fewest processes that is allowed, and can take this one. A machine that it would
// widen counts as a quarter fuller, so the nodes of a lost machine or a new shard go to a few machines, and not one to each.
func (s *seating) emptiest(i int, allowed func(h int) bool) int {
	best, least := unseated, math.MaxInt
	for h, load := range s.load {
		if s.widens(i, h) {
			load += s.fairLoad() / 4
		}
		if load < least && s.answers[h] && allowed(h) && s.fits(i, h) {
			best, least = h, load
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
		h := s.emptiest(i, func(int) bool { return true })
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

// even moves storage nodes, from the fullest machines first, to those that have less than their share. No machine
// comes to serve more shards than the one that it relieves. It reports whether it moved any.
func (s *seating) even() (moved bool) {
	for level := slices.Max(s.load); slices.Min(s.load) < min(level-1, s.fairLoad()); level-- {
		for i, from := range s.seats {
			if s.load[from] != level || !s.answers[from] {
				continue
			}
			relieves := func(h int) bool {
				return s.load[h] < min(level-1, s.fairLoad()) && (!s.widens(i, h) || len(s.shards[h]) < len(s.shards[from]))
			}
			if to := s.emptiest(i, relieves); to != unseated {
				s.put(i, to)
				moved = true
			}
		}
	}
	return moved
}
