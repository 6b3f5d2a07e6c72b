package admit

import (
	"container/heap"
	"container/list"
	"slices"
	"time"
)

// fairQueue orders the requests of the clients of one priority, by weighted fair queueing. The
// next turn goes to the request that would finish first if all clients were served at once. So
// a cheap query overtakes costly ones, and costly ones finish one after another instead of all
// holding memory half done. It does so first among districts, and then among the clients of one.
type fairQueue struct {
	// seats are those still free.
	seats int
	// busy is the cores in use.
	busy int
	// backlog is how long a request may have been queued before new ones are refused.
	backlog time.Duration
	// districts has those with a request in progress, and cost is what all those are expected to take.
	districts []*district
	cost      time.Duration
	// queued counts the requests that wait for a core.
	queued int
	// fair is the queue's virtual time: what the district that last had a turn had used
	// by then. One that has been idle starts from there, so idling earns no credit.
	fair time.Duration
	// longLine is the bytes at which a memoryLine is long.
	longLine int64
}

// district is what the clients of one Client.District have and have used. Those of none count as one.
type district struct {
	name string
	// accounts has the clients with a request in progress, and cost is what those are expected to take.
	accounts map[string]*account
	cost     time.Duration
	seats    int
	used     time.Duration

	queue byDue
	// arrivals has the *Permit of each queued request, oldest first.
	arrivals list.List
	// fair is the virtual time among its clients.
	fair time.Duration

	bytes int64
	owed  memoryLine
}

// due returns what the district will have used once its next request has had a turn. It must have one queued.
func (d *district) due() time.Duration { return d.used + d.queue[0].line[0].turnCost() }

// account is what one client has and has used.
type account struct {
	Client
	district *district
	// requests also counts those that have vacated their seats.
	seats, requests int
	bytes           int64
	cost            time.Duration
	// used includes the expected cost of turns that have not ended.
	used time.Duration

	// line is its queued requests. Those that have begun go first, since finishing frees memory.
	line []*Permit
	// due is the account's key in the heap, and index its position there. They hold while line
	// is not empty.
	due   time.Duration
	index int
}

// A client with fewer requests than this in progress is never the one to blame.
const few = 4

// A district takes at most so many times the seats that it leaves free.
const districtSeats = 7

func newFairQueue(l Limits) fairQueue {
	return fairQueue{seats: l.Seats, backlog: l.Backlog, longLine: l.Bytes}
}

func (l *fairQueue) enter(who Client) (*account, error) {
	var d *district
	known := slices.IndexFunc(l.districts, func(d *district) bool { return d.name == who.District })
	if known >= 0 {
		d = l.districts[known]
	} else {
		d = &district{name: who.District}
	}
	a := d.accounts[who.Name]
	if a == nil {
		a = &account{Client: who, district: d}
	}
	switch {
	case a.seats >= l.seats && a.seats >= few:
		return nil, ErrSeats
	case a.seats >= l.seats, d.name != "" && d.seats >= districtSeats*l.seats:
		return nil, ErrBusy
	}
	if known < 0 {
		l.districts, d.accounts = append(l.districts, d), map[string]*account{}
		d.owed = memoryLine{long: l.longLine, first: make(chan struct{}, 1)}
	}
	d.accounts[who.Name] = a
	a.requests++
	a.seats++
	d.seats++
	l.seats--
	return a, nil
}

func (l *fairQueue) vacate(p *Permit) {
	if !p.vacated {
		p.vacated = true
		l.seats++
		p.account.seats--
		p.account.district.seats--
	}
}

func (l *fairQueue) leave(p *Permit) {
	l.vacate(p)
	d := p.account.district
	if p.account.requests--; p.account.requests == 0 {
		delete(d.accounts, p.account.Name)
	}
	if len(d.accounts) == 0 {
		l.districts = slices.DeleteFunc(l.districts, func(other *district) bool { return other == d })
	}
}

// charge sets a request's expected cost.
func (l *fairQueue) charge(p *Permit, cost time.Duration) {
	l.cost += cost - p.cost
	p.account.cost += cost - p.cost
	p.account.district.cost += cost - p.cost
	p.cost, p.left, p.mostCost = cost, cost, max(p.mostCost, cost)
}

// checkBacklog lets a request add to its district's backlog only if its client asks for under half as much as the average one there.
func (l *fairQueue) checkBacklog(a *account, cost time.Duration) error {
	if a.district.owed.turnsAway(cost) {
		return ErrBusy
	}
	oldest := a.district.arrivals.Front()
	if oldest != nil && time.Since(oldest.Value.(*Permit).since) > l.backlog {
		average := a.district.cost / time.Duration(len(a.district.accounts))
		switch {
		case a.seats > few && (a.cost >= average || a.waited() > l.backlog):
			return ErrBacklog
		case 2*(a.cost+cost) > average:
			return ErrBusy
		}
	}
	return nil
}

// waited returns how long the client's oldest request that has yet to begin has been queued.
func (a *account) waited() time.Duration {
	for _, p := range a.line {
		if !p.worked {
			return time.Since(p.since)
		}
	}
	return 0
}

func (l *fairQueue) waiting() bool { return l.queued > 0 }

func (l *fairQueue) push(p *Permit) {
	a, d := p.account, p.account.district
	if len(d.queue) == 0 {
		d.used = max(d.used, l.fair)
	}
	p.arrival = d.arrivals.PushBack(p)
	l.queued++
	at := len(a.line)
	if p.worked {
		at = 0
	}
	a.line = slices.Insert(a.line, at, p)
	if len(a.line) == 1 {
		d.schedule(a)
	}
}

func (d *district) schedule(a *account) {
	if p := a.line[0]; !p.yielded && p.setAside == 0 { // one that has waited for memory keeps its place too
		a.used = max(a.used, d.fair)
	}
	a.due = a.used + a.line[0].left
	heap.Push(&d.queue, a)
}

// next takes the request whose turn it is, and charges its client and district.
func (l *fairQueue) next() *Permit {
	var first *district
	for _, d := range l.districts {
		if len(d.queue) > 0 && (first == nil || d.due() < first.due()) {
			first = d
		}
	}
	p := first.queue[0].line[0]
	l.fair = max(l.fair, first.used)
	p.account.used += p.turnCost()
	first.used += p.turnCost()
	l.remove(p)
	l.busy++
	return p
}

func (l *fairQueue) remove(p *Permit) {
	a, d := p.account, p.account.district
	d.arrivals.Remove(p.arrival)
	l.queued--
	p.arrival = nil
	at := slices.Index(a.line, p)
	a.line = slices.Delete(a.line, at, at+1)
	heap.Remove(&d.queue, a.index)
	if len(a.line) > 0 {
		d.schedule(a)
	}
}

// settle ends a turn, and replaces its expected cost by what it took.
func (l *fairQueue) settle(p *Permit, took time.Duration) {
	d := p.account.district
	p.account.used += took - p.turnCost()
	d.used += took - p.turnCost()
	l.busy--
	p.left = max(0, p.left-took)
	d.fair += took / time.Duration(len(d.queue)+1)
}

// byDue is a heap.Interface.
type byDue []*account

func (q *byDue) Len() int           { return len(*q) }
func (q *byDue) Less(i, j int) bool { return (*q)[i].due < (*q)[j].due }

func (q *byDue) Swap(i, j int) {
	s := *q
	s[i], s[j] = s[j], s[i]
	s[i].index, s[j].index = i, j
}

func (q *byDue) Push(a any) {
	a.(*account).index = len(*q)
	*q = append(*q, a.(*account))
}

func (q *byDue) Pop() any {
	last := len(*q) - 1
	a := (*q)[last]
	*q = slices.Delete(*q, last, last+1)
	return a
}
