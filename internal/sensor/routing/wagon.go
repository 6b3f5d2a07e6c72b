package routing

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// Wagon is one frame of a train: digests of alarming readings on their way along the levee.
type Wagon struct {
	Train Train
	Itinerary
	// Insists says that the sender has no better relay, so that even a tired one should take what it can.
	Insists bool
	// Load has the digests, or else Rolls has the rolls. Both are empty in the answer of a relay that turns the train away.
	Load  []Ticket
	Rolls []report.Roll
}

// Ticket is a digest with its origin's stamp. That is good for one train, so an overheard ticket cannot fill others.
type Ticket struct {
	report.Carried
	Stamp keys.Stamp
}

// Stamped returns what the stamp of a digest on this train is over. That takes in the train's whole number, so no stamp is ever good again.
func (t Train) Stamped(c report.Carried) keys.Stamped {
	var buf [report.CarriedSize + 9]byte
	sum := sha256.Sum256(append(binary.BigEndian.AppendUint64(append(buf[:0], c[:]...), uint64(t.Number)), flag(1, t.Eastward)))
	return keys.Stamped(sum[:])
}

// Train names a departure. All its wagons pass a place at one time and pick the same relays, so
// digests gather into full frames, and a copy that a lost link ack has made meets its original.
type Train struct {
	Eastward bool
	Number   int64
	// Rolls is set for a train that calls the roll, and carries no digests.
	Rolls bool
}

// wagonLoad returns how many of its passengers fit in a frame.
func (t Train) wagonLoad() int {
	if t.Rolls {
		return (transceiver.MaxPayload - wagonHeader) / report.RollSize
	}
	return WagonLoad
}

// Itinerary is how far digests have got.
type Itinerary struct {
	// Stop is the storage node that they are to be shown to next.
	Stop int
	// Deliveries counts the connected nodes that have taken them.
	Deliveries uint8
}

const (
	wagonEastward  = 1 << 0
	wagonDelivered = 1 << 1
	wagonInsists   = 1 << 2
	wagonRolls     = 1 << 3
	wagonHeader    = 3
	ticketSize     = report.CarriedSize + keys.StampSize

	// WagonLoad is how many digests fit in a frame.
	WagonLoad = (transceiver.MaxPayload - wagonHeader) / ticketSize
	// enoughDeliveries ends a journey. With one, a captured node could end it by itself.
	enoughDeliveries = 2
	// TrainEvery is the time between trains in each direction.
	TrainEvery = 4 * time.Second
)

func (t Train) step() int {
	if t.Eastward {
		return 1
	}
	return -1
}

// Timetable says when trains pass. It follows from the plan and GNSS time, so nobody negotiates it.
type Timetable struct {
	plan *roster.Plan
	// perMetre is a little slower than frames travel, so that a late one catches up.
	perMetre float64
}

// TimetableOf returns a plan's.
func TimetableOf(plan *roster.Plan) Timetable {
	schedule := transceiver.ScheduleOf(plan)
	return Timetable{plan, (1.9*float64(schedule.WakeTime()) + float64(3*transceiver.HopTime)) / plan.Range}
}

// Passes returns when a train leaves the place x metres along the levee.
func (t Timetable) Passes(train Train, x float64) roster.Time {
	return t.plan.Start.Add(time.Duration(train.Number)*TrainEvery + time.Duration(float64(train.step())*x*t.perMetre))
}

// Next returns the first train in a direction that has yet to leave a place.
func (t Timetable) Next(now roster.Time, eastward bool, x float64) Train {
	train := Train{Eastward: eastward}
	train.Number = int64(now.Sub(t.Passes(train, x)) / TrainEvery)
	if t.Passes(train, x) < now {
		train.Number++
	}
	return train
}

// Encode returns the payload for at most a frame's load. The train's number and the stop go as their low bytes.
func (w *Wagon) Encode() []byte {
	out := make([]byte, 0, wagonHeader+len(w.Load)*ticketSize)
	out = append(out, wagonLead|flag(wagonEastward, w.Train.Eastward)|flag(wagonDelivered, w.Deliveries > 0)|flag(wagonInsists, w.Insists)|flag(wagonRolls, w.Train.Rolls),
		byte(w.Train.Number), byte(w.Stop))
	for _, roll := range w.Rolls {
		out = append(out, roll[:]...)
	}
	for _, c := range w.Load {
		out = binary.BigEndian.AppendUint16(append(out, c.Carried[:]...), uint16(c.Stamp))
	}
	return out
}

// loadOf returns the digests in a wagon's payload, or none if it is malformed.
func loadOf(payload []byte) (load []Ticket) {
	if KindOf(payload) != KindWagon || payload[0]&wagonRolls != 0 || len(payload)%ticketSize != wagonHeader || len(payload) > transceiver.MaxPayload {
		return nil
	}
	for rest := payload[wagonHeader:]; len(rest) > 0; rest = rest[ticketSize:] {
		load = append(load, Ticket{report.Carried(rest), keys.Stamp(binary.BigEndian.Uint16(rest[report.CarriedSize:]))})
	}
	return load
}

// rollsOf is loadOf for a train that calls the roll.
func rollsOf(payload []byte) (rolls []report.Roll) {
	if KindOf(payload) != KindWagon || payload[0]&wagonRolls == 0 || len(payload)%report.RollSize != wagonHeader || len(payload) > transceiver.MaxPayload {
		return nil
	}
	for rest := payload[wagonHeader:]; len(rest) > 0; rest = rest[report.RollSize:] {
		rolls = append(rolls, report.Roll(rest))
	}
	return rolls
}

// parse reads a wagon that is heard at a time and place.
func (t Timetable) parse(now roster.Time, x float64, payload []byte) (w Wagon, ok bool) {
	if w.Load, w.Rolls = loadOf(payload), rollsOf(payload); w.Load == nil && w.Rolls == nil && len(payload) != wagonHeader {
		return w, false
	}
	w.Train, w.Stop = t.Next(now, payload[0]&wagonEastward != 0, x), t.plan.SubregionAt(x)
	w.Train.Number += int64(int8(payload[1] - byte(w.Train.Number)))
	w.Train.Rolls = payload[0]&wagonRolls != 0
	w.Stop += int(int8(payload[2] - byte(w.Stop)))
	w.Deliveries, w.Insists = flag(1, payload[0]&wagonDelivered != 0), payload[0]&wagonInsists != 0
	return w, !w.Train.Rolls || w.Train.Number%int64(RollEvery(t.plan)/TrainEvery) == 0
}
