package ledger_test

import (
	"slices"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

func (a *account) carry(of ledger.Verified) report.Digest {
	d := of.Claim(a.plan).Digest(keys.Authority{}.Ring().For(of.Sensor))
	a.EnterCarried([]report.Digest{d})
	return d
}

// allBut enters every pressure reading of the first ten periods, as calm, but one sensor's of period 5.
func (a *account) allBut(missing roster.SensorID) {
	for home := 1; home <= 4; home++ {
		for _, id := range a.plan.Members(home)[:50] {
			for p := range roster.Period(10) {
				if id != missing || p != 5 {
					a.enter(reading(id, p, home, 400))
				}
			}
		}
	}
}

func (a *account) pressures(s int, values roster.Range) *api.Answer {
	answer := new(api.Answer)
	a.AppendPart(answer, query.Query{Kind: roster.Pressure, Values: values, To: a.plan.PeriodStart(10) - 1, Watermark: a.now}, s, ledger.Standing{Facts: availability.Sound()})
	return answer
}

func TestACarriedDigestOnlyAdds(t *testing.T) {
	a := newAccount(t)
	id, high, low := a.id+1, roster.Range{Min: 801, Max: roster.MaxValue}, roster.Range{Max: 500}
	a.allBut(id)
	d := a.carry(reading(id, 5, 2, 900))
	if d.Band++; a.Vouched(d) {
		t.Error("a digest whose band was changed is vouched for")
	}
	for range 2 {
		if got := a.pressures(2, high); got.Label != api.GapsExplained || len(got.Gaps) != 1 || got.Gaps[0].Band == nil || got.Subregions[0].Silent != 0 {
			t.Errorf("in range, it is not one gap with its band: %+v", got)
		}
		// A logged digest would settle both of these.
		for _, got := range []*api.Answer{a.pressures(2, low), a.pressures(3, high)} {
			if got.Label != api.GapsExplained || got.Subregions[0].Silent != 1 {
				t.Errorf("its slot is no longer silent: %+v", got.Subregions)
			}
		}
		a.restart()
	}
	a.enter(reading(id, 5, 2, 900))
	for range 2 {
		if got := a.pressures(2, high); got.Label != api.Complete || len(got.Readings) != 1 || a.LastCarried(2) != 0 {
			t.Errorf("once the reading is logged: %+v", got)
		}
		a.restart()
	}
}

func TestACarriedSecondVersionIsSuspect(t *testing.T) {
	for _, loggedIn := range []int{2, 3} {
		for _, carriedFirst := range []bool{true, false} {
			a := newAccount(t)
			id := a.id + 1
			a.allBut(id)
			if carriedFirst {
				a.carry(reading(id, 5, 2, 900))
			}
			a.enter(reading(id, 5, loggedIn, 400))
			a.carry(reading(id, 5, 2, 900))
			for _, s := range []int{2, loggedIn} {
				if got := a.pressures(s, roster.Range{Max: 500}); got.Label != api.Suspect {
					t.Errorf("logged in %d, carried first %v: subregion %d is %s", loggedIn, carriedFirst, s, got.Label)
				}
			}
		}
	}
}

func TestOnlyOwedSlotsAreOwed(t *testing.T) {
	a := newAccount(t)
	a.Obey(ledger.Order{Sensor: a.id, Verb: ledger.Retire, First: 5})
	for slot, want := range map[roster.Slot]bool{{Sensor: a.id, Period: 4}: true, {Sensor: a.id, Period: 5}: false, {Sensor: a.spare, Period: 4}: false} {
		if a.Owes(slot) != want {
			t.Errorf("%+v: want %v", slot, want)
		}
	}
}

// amongTheUnheard returns subregion 2's pressures of periods 5 and 6, as they are judged in an outage.
func (a *account) amongTheUnheard() []danger.Reading {
	from := a.plan.PeriodStart(5) - 1
	outage := danger.Outage{Sensors: a.ExpectedIn(ledger.Outage{}, 2, 6)[roster.Pressure]}
	return outage.Marked(a.plan, a.AppendHeard(nil, 2, roster.Pressure, from, a.plan.PeriodStart(7)-1), from)
}

// Counted alone, a few carried readings would be all of their subregion's.
func TestCarriedReadingsBringTheUnheardWithThem(t *testing.T) {
	a := newAccount(t)
	for i := range roster.SensorID(5) {
		a.carry(reading(a.id+1+2*i, 5, 2, 900))
		a.carry(reading(a.id+1+2*i, 6, 2, 900))
	}
	heard, among := a.amongTheUnheard(), 0
	for _, r := range heard {
		among += int(r.Among)
	}
	if len(heard) != 10 || among < 30 || among > 40 {
		t.Errorf("%d of the 50 readings are heard, among %d others", len(heard), among)
	}
}

func TestCarriedReadingsBringNoRetiredSensorsWithThem(t *testing.T) {
	for _, revoked := range []bool{false, true} {
		a := newAccount(t)
		for i := range roster.SensorID(25) {
			switch id := a.id + 1 + 2*i; {
			case i < 5:
				a.carry(reading(id, 5, 2, 900))
				a.carry(reading(id, 6, 2, 900))
			case revoked:
				a.Revoke(revision.Revocation{Sensor: id, First: 2})
			default:
				a.Obey(ledger.Order{Sensor: id, Verb: ledger.Retire, First: 2})
			}
		}
		among := 0
		for _, r := range a.amongTheUnheard() {
			among += int(r.Among)
		}
		if among != 0 {
			t.Errorf("revoked %v: every sensor in service is heard, and they are among %d others", revoked, among)
		}
	}
}

func TestASpareTakesARetiredSensorsPlaceAmongTheUnheard(t *testing.T) {
	among := func(retired, enrolled int) (others int) {
		a := newAccount(t)
		a.carry(reading(a.id+1, 5, 2, 900))
		a.carry(reading(a.id+1, 6, 2, 900))
		for _, id := range slices.Backward(a.plan.Members(2)) {
			switch spare := a.plan.Spare(id); {
			case a.plan.Kind(id) != roster.Pressure:
			case spare && enrolled > 0:
				a.Obey(ledger.Order{Sensor: id, Verb: ledger.Enroll, First: 2})
				enrolled--
			case !spare && retired > 0:
				a.Obey(ledger.Order{Sensor: id, Verb: ledger.Retire, First: 2})
				retired--
			}
		}
		for _, r := range a.amongTheUnheard() {
			others += int(r.Among)
		}
		return others
	}
	if all, fewer, replaced := among(0, 0), among(1, 0), among(1, 1); fewer >= all || replaced != all {
		t.Errorf("they are among %d others, %d with one retired, and %d with that replaced", all, fewer, replaced)
	}
	if all, more := among(0, 0), among(0, 1); more <= all {
		t.Errorf("they are among %d others, and %d with a spare added", all, more)
	}
}

// counting is a disk that counts what is read from it, and what is written.
type counting struct {
	*disk.Memory
	read, written int
}

func (c *counting) Get(key []byte) []byte {
	value := c.Memory.Get(key)
	c.read += len(value)
	return value
}

func (c *counting) Scan(from, to []byte, visit func(key, value []byte) bool) {
	c.Memory.Scan(from, to, func(key, value []byte) bool {
		c.read += len(value)
		return visit(key, value)
	})
}

func (c *counting) Write(changes ...disk.Change) {
	for _, change := range changes {
		c.written += len(change.Value)
	}
	c.Memory.Write(changes...)
}

// counted opens the ledger again, on a disk that counts.
func (a *account) counted() *counting {
	a.Checkpoint(a.now)
	c := &counting{Memory: a.disk}
	var err error
	if a.Ledger, err = ledger.Open(a.now, a.plan, c, keys.Authority{}, roster.Span{First: 2, Last: 3}); err != nil {
		a.t.Fatal(err)
	}
	return c
}

func TestAWeekOfCarriedDigestsStaysOnTheDisk(t *testing.T) {
	const week = 7 * 2880
	a := newAccount(t)
	id, high := a.id+1, roster.Range{Min: 801, Max: roster.MaxValue}
	a.allBut(id)
	for p := roster.Period(5); p < week; p++ {
		if p == 5 || p >= 10 {
			a.carry(reading(id, p, 2, 900))
		}
	}
	a.now = a.plan.PeriodStart(week)
	if read := a.counted().read; read > 2*week {
		t.Errorf("a start reads %d bytes", read)
	}
	if got := a.pressures(2, high); len(got.Gaps) != 1 || got.Gaps[0].Band == nil {
		t.Errorf("the first is not one gap with its band: %+v", got.Gaps)
	}
	if all, _ := a.CarriedFrom(2, 0, week); len(all) != week-9 {
		t.Errorf("%d are left", len(all))
	}
	a.Obey(ledger.Order{Sensor: id, Verb: ledger.Retire, First: 20})
	if returns := a.CarriedReturns(); len(returns) != week-20 || a.CarriedReturns() != nil {
		t.Errorf("%d contradict the retirement", len(returns))
	}
	a.enter(reading(id, 5, 2, 900))
	a.restart()
	if first, _ := a.CarriedFrom(2, 0, 1); first[0].Period != 10 {
		t.Errorf("once its reading is logged, the first is %+v", first[0])
	}
	a.Expire(a.now)
	if a.restart(); a.LastCarried(2) != 0 {
		t.Error("they do not expire")
	}
}
