package deploy

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
)

// center is the control center's processes while they are given machines. See journal/placement.md.
//
// Invariant: two replicas of a shard are never put on one machine. All else is the best that the list allows, and check says whether that will do.
type center struct {
	Layout
	// choices has the machines for replicas, standbys and gateways, by the role in the list.
	choices map[message.Role][]Host
	answers func(host string) bool
	// adding says that the processes which have seats keep them. A replica then avoids its standby, which would otherwise
	// make way. And a standby or gateway waits for a machine that does not answer, rather than be crowded for good.
	adding bool
	seats  map[message.Addr]Host
	// load counts each machine's processes, by the role in the list.
	load map[string]map[message.Role]int
}

func newCenter(l Layout, hosts []Host, answers func(string) bool) *center {
	c := &center{Layout: l, choices: map[message.Role][]Host{}, answers: answers, seats: map[message.Addr]Host{}, load: map[string]map[message.Role]int{}}
	for _, role := range []message.Role{message.Control, Standby, message.Gateway} {
		c.choices[role] = machinesFor(role, hosts)
	}
	for _, h := range hosts {
		c.load[h.Name] = map[message.Role]int{}
	}
	return c
}

// presentCenter has each process where it runs, if the list lets it stay there.
func (p Placement) presentCenter(wanted []Host, answers func(string) bool) *center {
	c := newCenter(p.Layout, wanted, answers)
	for _, who := range p.Center() {
		c.put(who, p.HostOf(who))
	}
	return c
}

func (c *center) namesSites() bool { return c.choices[message.Control][0].Site != "" }

// put seats a process on a machine, or on none if that may not run it.
func (c *center) put(who message.Addr, machine string) {
	role := c.ListedRole(who)
	if from, seated := c.seats[who]; seated {
		c.load[from.Name][role]--
		delete(c.seats, who)
	}
	if i := slices.IndexFunc(c.choices[role], func(h Host) bool { return h.Name == machine }); i >= 0 {
		c.seats[who] = c.choices[role][i]
		c.load[machine][role]++
	}
}

// rivals returns the machines of the processes from which one should be apart: its shard's replicas, or the other gateways.
func (c *center) rivals(who message.Addr) (machines []Host) {
	others := c.apartFrom(who)
	if who.Role == message.Gateway {
		for g := range c.Plan.Gateways {
			others = append(others, g)
		}
	}
	for _, i := range others {
		if h, seated := c.seats[message.Addr{Role: who.Role, Index: i}]; seated && i != who.Index {
			machines = append(machines, h)
		}
	}
	return machines
}

// crowding is what speaks against a seat, the gravest first.
type crowding [3]int

// crowdingAt weighs a machine for a process, given where its rivals are.
func (c *center) crowdingAt(who message.Addr, h Host, rivals []Host) crowding {
	var onMachine, atSite, besideStorage int
	for _, rival := range rivals {
		if rival.Name == h.Name {
			onMachine++
		}
		if who.Role == message.Gateway && c.likelySite(rival) == c.likelySite(h) || h.Site != "" && rival.Site == h.Site {
			atSite++
		}
	}
	if h.takes(message.Storage) {
		besideStorage = 1
	}
	switch c.ListedRole(who) {
	case Standby:
		return crowding{onMachine, besideStorage, atSite}
	case message.Gateway:
		return crowding{atSite, besideStorage, onMachine}
	}
	if standby, found := c.Plan.StandbyOf(c.Plan.Serves(who.Index)); found && c.adding && c.seats[message.ControlAddr(standby)].Name == h.Name {
		return crowding{onMachine, atSite, 1}
	}
	return crowding{onMachine, atSite}
}

// likelySite returns a machine's site. Where the list names none, machines whose replicas have the same rank are taken to share one.
func (c *center) likelySite(h Host) string {
	if h.Site != "" {
		return h.Site
	}
	for _, replica := range c.Plan.ActiveControls() {
		if c.seats[message.ControlAddr(replica)].Name == h.Name {
			return fmt.Sprint("rank ", c.Plan.Rank(replica))
		}
	}
	return ""
}

// admits reports whether a machine can take a process now. A standby or gateway
// brings the Authority's secret to no storage machine, so it goes to one only if a replica is there.
func (c *center) admits(role message.Role, h Host, rivals []Host) bool {
	if role == message.Control {
		return c.answers(h.Name) && !slices.ContainsFunc(rivals, func(rival Host) bool { return rival.Name == h.Name })
	}
	return (c.adding || c.answers(h.Name)) && (!h.takes(message.Storage) || c.load[h.Name][message.Control] > 0)
}

// best returns the least crowded machine for a process, and of those the idlest.
func (c *center) best(who message.Addr) (_ Host, found bool) {
	role, rivals := c.ListedRole(who), c.rivals(who)
	open := slices.DeleteFunc(slices.Clone(c.choices[role]), func(h Host) bool { return !c.admits(role, h, rivals) })
	if len(open) == 0 {
		return Host{}, false
	}
	cost := func(h Host) []int {
		crowding, load := c.crowdingAt(who, h, rivals), c.load[h.Name]
		silent := 1
		if c.answers(h.Name) {
			silent = 0
		}
		return append(crowding[:], silent, load[role], load[message.Control]+load[Standby]+load[message.Gateway])
	}
	return slices.MinFunc(open, func(a, b Host) int { return slices.Compare(cost(a), cost(b)) }), true
}

// fill seats the processes that have no machine, and moves no other.
func (c *center) fill() error {
	for _, who := range c.Center() {
		if _, seated := c.seats[who]; seated {
			continue
		}
		h, found := c.best(who)
		if !found {
			return fmt.Errorf("too few of the machines that may run %s answer, to keep its copies apart", c.ListedRole(who))
		}
		c.put(who, h.Name)
	}
	return nil
}

// liftCrowded takes each replica off its machine that would be less crowded elsewhere. They are then
// seated together, so that none has to move to a machine which the others are about to leave empty.
func (c *center) liftCrowded() {
	for _, who := range slices.Backward(message.Controls(c.Plan.ActiveControls())) { // so a shard's first replica stays
		from, seated := c.seats[who]
		if to, found := c.best(who); seated && found && c.answers(from.Name) && c.compareCrowding(who, from, to) > 0 {
			c.put(who, "")
		}
	}
}

// compareCrowding is positive if a process would be more crowded on the first of two machines.
func (c *center) compareCrowding(who message.Addr, first, second Host) int {
	rivals := c.rivals(who)
	a, b := c.crowdingAt(who, first, rivals), c.crowdingAt(who, second, rivals)
	return slices.Compare(a[:], b[:])
}

// improve moves each process that would be less crowded elsewhere, or whose machine has two more of its kind than one that is as good.
// It takes nothing from a machine that does not answer.
func (c *center) improve() {
	for moved := true; moved; {
		moved = false
		for _, who := range slices.Backward(c.Center()) {
			from := c.seats[who]
			to, found := c.best(who)
			if !found || !c.answers(from.Name) {
				continue
			}
			role := c.ListedRole(who)
			worse := cmp.Or(c.compareCrowding(who, from, to), c.load[from.Name][role]-c.load[to.Name][role]-1)
			exposed := role != message.Control && !c.admits(role, from, nil)
			if worse > 0 || exposed {
				c.put(who, to.Name)
				moved = true
			}
		}
	}
}

// rankBySite swaps each shard's replicas so that their ranks follow the order of the sites. A process prefers peers of its own rank.
func (c *center) rankBySite() {
	sites := SitesFor(message.Control, c.choices[message.Control])
	for shard := range c.Plan.Shards() {
		replicas := message.Controls(c.Plan.ReplicasOf(shard))
		var machines []Host
		for _, who := range replicas {
			machines = append(machines, c.seats[who])
		}
		slices.SortStableFunc(machines, func(a, b Host) int { return slices.Index(sites, a.Site) - slices.Index(sites, b.Site) })
		for rank, who := range replicas {
			c.put(who, machines[rank].Name)
		}
	}
}

// check refuses seats that the list's own sites show to be unsafe. Without sites, nothing can be shown.
func (c *center) check() error {
	if !c.namesSites() {
		return nil
	}
	for _, who := range c.Center() {
		h, rivals := c.seats[who], c.rivals(who)
		atOneSite := len(rivals) > 0 && !slices.ContainsFunc(rivals, func(rival Host) bool { return rival.Site != h.Site })
		switch role := c.ListedRole(who); {
		case role == message.Control && atOneSite:
			return fmt.Errorf("all replicas of shard %d would be at the site %s, and be lost with it: another site needs a machine that may run control, and answers", c.Plan.Serves(who.Index), h.Site)
		case role == Standby && c.crowdingAt(who, h, rivals)[0] > 0:
			return fmt.Errorf("the standby of shard %d would share %s with one of its replicas: it needs another machine that may run it, and answers", c.Plan.Serves(who.Index), h.Name)
		case role == message.Gateway && atOneSite:
			return fmt.Errorf("all gateways would be at the site %s, and be lost with it: another site needs a machine that may run one, and answers", h.Site)
		}
	}
	return nil
}

// Doubts says, in sentences for the operator, what may be unsafe about where the control center runs.
func (d *Directory) Doubts() (doubts []string) {
	c := d.presentCenter(d.Hosts(), func(string) bool { return true })
	if err := c.check(); err != nil {
		return []string{fmt.Sprintf("This placement is not safe, since %v.", err)}
	}
	if !c.namesSites() && d.Plan.Replicas > 1 {
		doubts = append(doubts, "The list names no sites, so Levee cannot tell whether a shard's replicas would all be lost with one site. "+
			"Add site=NAME to each control machine's line, and give 'levee hosts apply'.")
	}
	var crowded api.Subregions
	for shard, standby := range d.Plan.Standbys() {
		if who := message.ControlAddr(standby); c.crowdingAt(who, c.seats[who], c.rivals(who))[0] > 0 {
			crowded = append(crowded, shard)
		}
	}
	if crowded != nil {
		doubts = append(doubts, fmt.Sprintf("The standbys of shards %v share a machine with one of their replicas, and would be lost with it. Add a control machine.", crowded))
	}
	return doubts
}
