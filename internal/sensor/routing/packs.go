package routing

import (
	"slices"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// Storage answers each report of a pack by itself. The gateway joins those answers into the one that goes on the air.

// openPack is a pack that a gateway has heard lately.
type openPack struct {
	id      report.ID
	at      roster.Time
	members report.Members
	// A backup gives custody notes first, and then passes on the primary's receipts.
	receipts, notes tally
}

// tally is the XOR of the members' tags so far, with a bit in seen for each.
type tally struct {
	sum  keys.Tag
	seen uint32
}

// add takes the tag of one of so many members, and returns the sum once it has them all.
func (t *tally) add(member, members int, tag keys.Tag) (sum keys.Tag, whole bool) {
	if t.seen>>member&1 != 0 {
		*t = tally{} // storage has begun to answer a repeat
	}
	t.sum, t.seen = t.sum^tag, t.seen|1<<member
	return t.sum, t.seen == 1<<members-1
}

// openPacks is oldest first.
type openPacks []openPack

func (all *openPacks) expire(now roster.Time) {
	*all = slices.DeleteFunc(*all, func(p openPack) bool { return now.Sub(p.at) > LateAnswer })
}

func (all *openPacks) add(now roster.Time, id report.ID, reports [][]byte) {
	if i := slices.IndexFunc(*all, func(p openPack) bool { return p.id == id }); i >= 0 {
		(*all)[i].at = now
		return
	}
	p := openPack{id: id, at: now}
	for _, encoded := range reports {
		p.members = append(p.members, report.IDOf(encoded))
	}
	*all = append((*all)[max(0, len(*all)+1-maxGatewayPaths):], p)
}

// stubs returns what goes on the air for some receipts. Only its members can answer a pack, so false receipts cannot use up its way back.
func (all openPacks) stubs(receipts []report.Receipt) (stubs []Stub) {
	for _, r := range receipts {
		own, forPack := StubOf(r), false
		for i := range all {
			p := &all[i]
			forPack = forPack || RefOf(p.id) == own.Ref
			member, t := slices.Index(p.members, r.Report), &p.receipts
			if member == 0 && r.Wait {
				stubs = append(stubs, Stub{Ref: RefOf(p.id), Wait: true, Tag: r.Tag})
			}
			if member < 0 || r.Wait {
				continue
			}
			if r.Custody {
				t = &p.notes
			}
			if sum, whole := t.add(member, len(p.members), r.Tag); whole {
				stubs = append(stubs, Stub{Ref: RefOf(p.id), Custody: r.Custody, Tag: sum})
			}
		}
		if !forPack {
			stubs = append(stubs, own) // it goes nowhere unless the report came alone
		}
	}
	return stubs
}
