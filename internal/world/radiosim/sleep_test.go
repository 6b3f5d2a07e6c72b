package radiosim

import (
	"cmp"
	"testing"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/world/field"
)

func asleep(t *testing.T, mobility field.Mobility) Options {
	return clearSky(t, 3, mobility, func(c *roster.Config) { c.MAC = roster.LowPower })
}

// onFor returns how long a sensor's radio has been on.
func (w *world) onFor(addr transceiver.Addr) time.Duration {
	return time.Duration(w.node(addr).usage.on * float64(time.Second))
}

func TestIdleWakeUpsAreMeteredAndCostNoEvents(t *testing.T) {
	w := newWorld(t, asleep(t, field.DefaultMobility()))
	for range 100 {
		if due := w.Due(); due != w.now.Add(time.Second) {
			t.Fatalf("an idle medium has work after %v", due.Sub(w.now))
		}
		w.wait(time.Second)
	}
	// Count the wake-ups from the schedule itself.
	wakes := 0
	for slot := w.schedule.SlotAt(start); slot < w.schedule.SlotAt(w.now); slot++ {
		if cell, shared := w.schedule.CellOf(slot); shared || w.schedule.NextWake(7, cell) == cell {
			wakes++
		}
	}
	on := float64(wakes) * (300e-6 + 128e-6) / 100
	f := w.Figures()
	about(t, "mean share on", f.RadioOn.Mean, on, 1e-5)
	about(t, "busiest share on", f.RadioOn.Busiest, on, 1e-5)
	about(t, "first death", f.FirstDeathDays, 2500/(on*18.8+(1-on)*0.02+0.001)/24, 2)
}

func TestAUnicastWaitsForItsAddresseeAndChargesBothEnds(t *testing.T) {
	w := newWorld(t, asleep(t, field.Mobility{}))
	const sender = 10
	addressee := w.near(sender)[0]
	var heard roster.Time
	w.at[addressee].onHear = func(transceiver.Frame) { heard = w.now }
	wake := w.schedule.SlotOf(w.schedule.NextWake(addressee, w.schedule.NextCell(w.now.Add(time.Millisecond))))
	w.wait(time.Millisecond)
	w.send(sender, addressee, make([]byte, 50))
	w.wait(999 * time.Millisecond)
	if w.schedule.SlotAt(heard) != wake || w.at[sender].acked != 1 {
		t.Fatalf("heard in slot %d, and its wake-up is in %d; %d acknowledged", w.schedule.SlotAt(heard), wake, w.at[sender].acked)
	}
	idle, exchange := w.onFor(500), airtime(17+50)+transceiver.Turnaround+airtime(transceiver.LinkAck)
	if got, least := w.onFor(sender)-idle, transceiver.StartUp+transceiver.Sample+transceiver.Turnaround+w.plan.Guard+exchange; got < least {
		t.Errorf("the sender was on for %v, want at least %v", got, least)
	}
	if got, least := w.onFor(addressee)-idle, exchange+transceiver.FollowUps*(transceiver.StartUp+transceiver.Sample); got < least {
		t.Errorf("the addressee was on for %v, want at least %v", got, least)
	}
}

func TestSleepersMissFramesWhenClocksAreWorseThanTheGuard(t *testing.T) {
	missed := func(clockError, guard time.Duration) float64 {
		o := clearSky(t, 2, field.Mobility{}, func(c *roster.Config) { c.MAC, c.Guard = roster.LowPower, guard })
		o.Config.ClockError = clockError
		w := newWorld(t, o)
		for sender := range transceiver.Addr(100) {
			w.send(sender, transceiver.Broadcast, nil)
			w.wait(time.Second)
		}
		f := w.Figures()
		return float64(f.Missed) / float64(f.Receptions)
	}
	about(t, "missed within the guard", missed(200*time.Microsecond, time.Millisecond), 0, 0)
	about(t, "missed beyond it", missed(2*time.Millisecond, time.Millisecond), 0.55, 0.15)
	about(t, "missed with a guard to match", missed(2*time.Millisecond, 9*time.Millisecond), 0, 0)
}

func TestAMeasuredClockShortensTheSignal(t *testing.T) {
	w := newWorld(t, asleep(t, field.Mobility{}))
	const sender = 10
	addressee := w.near(sender)[0]
	sent := func(from, to transceiver.Addr, wait time.Duration) uint64 {
		before := w.node(from).usage.sent
		w.send(from, to, nil)
		w.wait(wait)
		return w.node(from).usage.sent - before
	}
	first, reply, again := sent(sender, addressee, time.Second), sent(addressee, sender, time.Minute), sent(sender, addressee, time.Second)
	if w.Figures().Attempts != 3 || first < 17+31 || reply > 17+22 || again < 17+31 {
		t.Errorf("%d bytes' time at first, %d in reply, %d a minute later, in %d attempts", first, reply, again, w.Figures().Attempts)
	}
}

func TestCaptureRule(t *testing.T) {
	c := channels{reach: 50 * perMetre}
	at := func(metres int32, node int32, channel uint8) transmission {
		return transmission{position: position{x: metres * perMetre}, node: node, channel: channel}
	}
	for name, k := range map[string]struct {
		wanted  transmission
		rivals  []transmission
		decodes bool
	}{
		"as strong":          {at(30, 1, 0), []transmission{at(-30, 2, 0)}, false},
		"twice as strong":    {at(30, 1, 0), []transmission{at(-38, 2, 0)}, true},
		"two weak ones":      {at(30, 1, 0), []transmission{at(-40, 2, 0), at(40, 3, 0)}, false},
		"from beyond range":  {at(49, 1, 0), []transmission{at(-55, 2, 0)}, false},
		"on another channel": {at(30, 1, 0), []transmission{at(-10, 2, 1)}, true},
		"the hearer is busy": {at(30, 1, 0), []transmission{at(0, 0, 1)}, false},
	} {
		if got := c.captures(&receiver{}, &k.wanted, k.rivals); got != k.decodes {
			t.Errorf("%s: decodes is %v", name, got)
		}
	}
}

func TestHiddenSendersDestroyEachOthersFrames(t *testing.T) {
	w := newWorld(t, asleep(t, field.Mobility{}))
	for _, a := range w.near(storage) {
		for _, b := range w.near(storage) {
			if ratio := w.distance(a, storage) / w.distance(b, storage); w.distance(a, b) > w.plan.Range+1 && ratio > 0.9 && ratio < 1.1 {
				w.send(a, transceiver.Broadcast, make([]byte, 20))
				w.send(b, transceiver.Broadcast, make([]byte, 20))
				if w.wait(time.Second); len(w.at[storage].heard) > 0 || w.Figures().Collided == 0 {
					t.Errorf("storage heard %d of two frames in one slot", len(w.at[storage].heard))
				}
				return
			}
		}
	}
	t.Fatal("no two sensors are hidden from each other")
}

func TestAUnicastThatFindsNoClearChannelIsLost(t *testing.T) {
	w := newWorld(t, clearSky(t, 3, field.Mobility{}, nil))
	sender := w.near(storage)[0]
	w.channels.add(w.now, &transmission{start: w.now, end: w.now.Add(time.Minute), position: w.line.receivers[w.node(sender).lineIndex].position})
	w.send(sender, storage, nil)
	w.wait(time.Second)
	if f := w.Figures(); f.ChannelBusy != 1 || f.Attempts != 0 || w.at[sender].failed != 1 {
		t.Errorf("%+v, and %d failures", f.Counts, w.at[sender].failed)
	}
}

func TestABatteryRunsOutForGood(t *testing.T) {
	for name, mains := range map[string]bool{"battery": false, "mains": true} {
		o := clearSky(t, 2, field.Mobility{}, nil)
		o.Config.Battery.Capacity, o.Config.Battery.Mains, o.Exempt = 18.8*9.5/3600, mains, []transceiver.Addr{5}
		flat := map[roster.SensorID]time.Duration{}
		o.Flat = func(now roster.Time, id roster.SensorID) { flat[id] = cmp.Or(flat[id], now.Sub(start)) }
		w := newWorld(t, o)
		w.wait(20 * time.Second)
		sensor := w.near(storage)[0]
		w.Attach(w.now, sensor, w.at[sensor])
		w.send(storage, sensor, nil)
		w.wait(time.Second)
		if _, captured := flat[5]; captured || mains != (len(flat) == 0) || mains != (w.at[storage].acked == 1) || !mains && flat[6] != 10*time.Second {
			t.Errorf("%s: %d ran out, one after %v; %d frames acknowledged", name, len(flat), flat[6], w.at[storage].acked)
		}
	}
}

// A radio has many frames waiting for different sleepers, and is woken for others' meanwhile.
func TestBusySleepersGetOnlyTheirOwnFramesOnceAndInOrder(t *testing.T) {
	o := asleep(t, field.Mobility{})
	o.Config.Loss = 0.12
	w := newWorld(t, o)
	crowd, sent := append(w.near(storage), storage), 0
	for round := range 200 {
		for i, from := range crowd {
			for k := range 3 {
				w.send(from, crowd[(i+1+(round+7*k)%(len(crowd)-1))%len(crowd)], append(make([]byte, (31*round+i)%100), byte(round)))
				sent++
			}
		}
		w.wait(300 * time.Millisecond)
	}
	w.wait(time.Minute)
	for _, addr := range crowd {
		next := map[transceiver.Addr]int{}
		for _, f := range w.at[addr].heard {
			round := int(f.Payload[len(f.Payload)-1])
			if f.To != addr || round < next[f.From] {
				t.Fatalf("%d heard round %d's frame from %d to %d, after round %d's", addr, round, f.From, f.To, next[f.From]-1)
			}
			next[f.From] = round + 1
		}
		sent -= w.at[addr].acked + w.at[addr].failed
	}
	if sent != 0 {
		t.Errorf("%d frames have no outcome", sent)
	}
}

func TestARadioStaysBusyWhenItIsWokenForALaterFrame(t *testing.T) {
	w := newWorld(t, asleep(t, field.Mobility{}))
	s, after := &w.line.receivers[w.node(10).lineIndex], func(ms time.Duration) roster.Time { return w.now.Add(ms * time.Millisecond) }
	s.engaged = timeRange{w.now, after(1)}
	if !w.occupy(s, &transmission{end: after(4)}, &audience{}, after(2)) || s.engaged != (timeRange{w.now, after(4)}) {
		t.Errorf("engaged from %v to %v", s.engaged.from.Sub(w.now), s.engaged.until.Sub(w.now))
	}
}
