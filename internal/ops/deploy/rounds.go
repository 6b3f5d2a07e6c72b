package deploy

import (
	"slices"

	"example.com/levee/internal/proto/message"
)

// A round bounds the subregions that are unavailable at once: leastRound of them or, on a long levee, a fiftieth.
const leastRound, roundsPerLevee = 16, 50

// nextRound splits off the moves that can be made at once: those of one role that share no log and no shard.
// Storage nodes that wait for each other's machines go by way of spare ones. A move that would put
// neighbours on one machine, until a later move parts them, is made only if there are too few machines for that.
func (p Placement) nextRound(moves []Move, spare []Host) (round, rest []Move) {
	for _, m := range moves {
		if m.Who.Role == moves[0].Who.Role && !slices.Contains(p.hostsAround(m.Who), m.To) && p.joins(round, m.Who) {
			round = append(round, m)
		} else {
			rest = append(rest, m)
		}
	}
	if round == nil && moves[0].Who.Role == message.Storage {
		round = p.makeWay(rest, spare)
	}
	if round == nil {
		return moves[:1], moves[1:]
	}
	return round, rest
}

// joins reports whether a process can be moved together with those of a round.
func (p Placement) joins(round []Move, who message.Addr) bool {
	if len(round) >= max(leastRound, p.Plan.Subregions()/roundsPerLevee) {
		return false
	}
	apart := p.apartFrom(who)
	return !slices.ContainsFunc(round, func(m Move) bool { return slices.Contains(apart, m.Who.Index) })
}

// hostsAround returns the machines of the processes from which one must stay apart. A standby has none, since it may have to share one.
func (p Placement) hostsAround(who message.Addr) (hosts []string) {
	if p.ListedRole(who) == Standby {
		return nil
	}
	for _, i := range p.apartFrom(who) {
		hosts = append(hosts, p.HostOf(message.Addr{Role: who.Role, Index: i}))
	}
	return hosts
}

// makeWay returns a round that takes storage nodes off the machines which their neighbours wait for, and has their own moves
// begin where they then are. No neighbour is bound for the machine that one goes to, so none has to make way twice.
func (p Placement) makeWay(moves []Move, spare []Host) (round []Move) {
	boundFor, guests := map[int]string{}, map[string]int{}
	for _, m := range moves {
		boundFor[m.Who.Index] = m.To
	}
	for i, m := range moves {
		var awaited []string
		for _, neighbour := range p.apartFrom(m.Who) {
			awaited = append(awaited, boundFor[neighbour])
		}
		if !slices.Contains(awaited, m.From) || !p.joins(round, m.Who) {
			continue
		}
		taken := append(awaited, p.hostsAround(m.Who)...)
		free := slices.DeleteFunc(slices.Clone(spare), func(h Host) bool { return slices.Contains(taken, h.Name) })
		if len(free) > 0 {
			to := slices.MinFunc(free, func(a, b Host) int { return guests[a.Name] - guests[b.Name] }).Name
			round, moves[i].From = append(round, Move{m.Who, m.From, to}), to
			guests[to]++
		}
	}
	return round
}
