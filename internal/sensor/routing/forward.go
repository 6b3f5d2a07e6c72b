package routing

import (
	"bytes"
	"slices"
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// job is a parcel that no next hop has taken yet.
type job struct {
	parcel      Parcel
	header      report.Header
	report      fingerprint
	from        transceiver.Addr
	destination int
	urgent      bool
	rank        rank

	// tried is the next hops tried so far. unsent counts the frames for the last of them that
	// the radio has not yet reported on.
	tried  [maxTries]transceiver.Addr
	tries  int
	frames [][]byte
	unsent int
	failed bool
	// stepped says that it was this sensor that set parcel.Missed.
	stepped bool

	// due is when a job that has no next hop looks for one again, or when one
	// that the radio never reported on is forgotten.
	due   roster.Time
	waits int
}

const (
	maxJobs  = 24
	maxTries = 5
	// In a jam a hop fails for the air, and the next hop shares it.
	jammedTries = 2
	// A job without a next hop solicits, waits for the answers, and is dropped
	// if that does not help. Its sender will try another way.
	maxWaits  = 2
	radioWait = 5 * time.Second

	// What one neighbour may bring in a third of a period: in all,
	// of one origin's, and before its traffic counts as Spare.
	maxBrought, maxOfOrigin, greedy = 64, 5, 24
	// loadSurge is the rise in Beacon.Load that is worth a beacon of its own.
	loadSurge = 8
)

// Send starts one of the sensor's own reports on its way.
func (r *Router) Send(now roster.Time, h *report.Header, id report.ID, p Parcel) {
	r.accept(now, &job{parcel: p, header: *h, report: fingerprintOf(id), from: r.self})
}

// tellSurge has a relay that fills up between readings say so, since neighbours go by its last beacon.
func (r *Router) tellSurge(now roster.Time) {
	if (int(r.load(now)) > int(r.told.load)+loadSurge || r.pressure(now) > r.told.pressure) && now.Sub(r.beaconed) >= beaconGap {
		r.Introduce(now)
	}
}

func (r *Router) relay(now roster.Time, from transceiver.Addr, p Parcel) {
	r.tellSurge(now)
	h, err := report.ParseHeader(r.plan, p.Encoded)
	switch _, fromSensor := from.Sensor(); {
	case !fromSensor:
	case err != nil:
		if id, ok := report.SenderOf(p.Encoded); ok {
			r.Stranger(now, from, id)
		}
	case r.willRelay(now, from, &h, p.Holder) && !r.defers(now, &h, p):
		r.accept(now, &job{parcel: p, header: h, report: fingerprintOf(report.IDOf(p.Encoded)), from: from})
	default:
		r.refused = now
	}
}

// willRelay reports whether to take a neighbour's report. Relays cannot check tags, so against a
// flood they can only cap what each neighbour brings.
func (r *Router) willRelay(now roster.Time, from transceiver.Addr, h *report.Header, holder uint8) bool {
	// A neighbour has one allowance for urgent reports, one for ordinary ones, and one for old ones.
	late := r.rankOf(now, h).late()
	urgent, brought, ofOrigin := r.urgent(h) && !late, 0, 0
	for i := range r.paths.list {
		if p := &r.paths.list[i]; p.from == from && p.urgent == urgent && p.late == late && now.Sub(p.at) < min(pathLife, r.plan.Period/3) {
			brought++
			if p.slot.Sensor == h.Sensor {
				ofOrigin++
			}
		}
	}
	if brought >= maxBrought || ofOrigin >= maxOfOrigin || brought >= greedy && !r.Affords(now, Spare) {
		return false
	}
	futile := !urgent && h.Attempt > 0 && r.paths.futile(now, r.Destination(h, holder))
	return !futile && r.Admits(now, h, holder) && !r.givesWay(now, h, holder)
}

// urgent reports whether the report brings an alarming reading or hurries a digest.
func (r *Router) urgent(h *report.Header) bool { return !h.HasReading || h.Alarming(r.plan) }

// Destination returns the storage node that a parcel with this Holder is bound for.
func (r *Router) Destination(h *report.Header, holder uint8) int {
	if holder == 0 {
		return h.Subregion
	}
	backups := r.plan.Backups(h.Subregion)
	return backups[min(int(holder), len(backups))-1]
}

func (r *Router) accept(now roster.Time, j *job) {
	j.destination, j.rank = r.Destination(&j.header, j.parcel.Holder), r.rankOf(now, &j.header)
	j.urgent = r.urgent(&j.header) && !j.rank.late()
	r.paths.expire(now, func(p *path) {
		switch {
		case p.answers > 0 || p.to == transceiver.Broadcast:
		case p.urgent:
			r.strikes.add(now, p.to, noAlarmReceipt)
		default:
			r.strikes.add(now, p.to, noReceipt)
		}
	})
	r.blameForResend(now, &j.header, j.destination)
	r.resume(now)
	// A lost link ack forks a report. Where the forks meet, a second way on or back is a luxury.
	if !j.urgent && r.paths.has(j.report) && r.pressure(now) > 0 {
		return
	}
	room := maxJobs
	if j.rank.late() {
		room /= 2
	}
	if len(r.jobs) >= room && j.from != r.self {
		return
	}
	passage := path{
		report: j.report, at: now, slot: j.header.Slot, destination: int32(j.destination), from: j.from,
		hasReading: j.header.HasReading, urgent: j.urgent, late: j.rank.late(), toBackup: j.parcel.Holder != 0,
		longWay: r.choseLongWay(&j.header, j.parcel.Holder),
	}
	looped := r.looped(j)
	if (r.paths.add(passage) || looped) && r.forward(now, j) {
		r.jobs = append(r.jobs, *j)
	}
}

// blameForResend strikes the relays that answered an earlier sending of a
// reading that its origin is still resending: the answer was no receipt. A true note stops only the resends to its own node.
func (r *Router) blameForResend(now roster.Time, h *report.Header, destination int) {
	for i := range r.paths.list {
		p := &r.paths.list[i]
		if p.noted && int(p.destination) != destination {
			continue
		}
		if h.Attempt > 0 && p.slot == h.Slot && p.hasReading == h.HasReading && p.answers > 0 && !p.blamed && p.to != transceiver.Broadcast {
			p.blamed = true
			r.strikes.add(now, p.to, falseAnswer)
		}
	}
}

// resume takes up the jobs that are due.
func (r *Router) resume(now roster.Time) {
	for i := 0; i < len(r.jobs); i++ {
		if j := &r.jobs[i]; j.due <= now && (j.unsent > 0 || !r.forward(now, j)) {
			r.jobs = slices.Delete(r.jobs, i, i+1)
			i--
		}
	}
}

// forward hands the job to the radio or has it wait. It returns false to give up.
func (r *Router) forward(now roster.Time, j *job) bool {
	return r.tryHop(now, j) || j.slowDown() && r.tryHop(now, j)
}

// tryHop is forward for as long as the job has tries and waits left.
func (r *Router) tryHop(now roster.Time, j *job) bool {
	if j.tries == maxTries || j.tries >= jammedTries && r.Jammed(now) {
		return false
	}
	if next, ok := r.nextHop(now, j); ok {
		r.serial++
		parcel := j.parcel
		parcel.Missed = parcel.Missed && !r.regainsGround(now, j, next)
		j.tried[j.tries], j.frames = next, parcel.Frames(r.serial)
		j.tries, j.unsent, j.failed, j.due = j.tries+1, len(j.frames), false, now.Add(radioWait)
		for _, payload := range j.frames {
			r.port.Transmit(transceiver.Frame{From: r.self, To: next, Payload: payload, Brief: j.urgent})
		}
		return true
	}
	if j.waits == maxWaits || j.parcel.Missed && j.tries > 0 {
		return false
	}
	r.solicit(now, j.destination)
	j.waits, j.due = j.waits+1, now.Add(r.solicitWait()<<j.waits)
	return true
}

// regainsGround reports whether a hop earns old readings another sidestep, by gaining more than the last can have lost. Their sensor may
// have walked far from every holder, and with one sidestep for the whole way the chance of arriving would fall with each hop.
func (r *Router) regainsGround(now roster.Time, j *job, next transceiver.Addr) bool {
	i, goal := slices.Index(r.neighbours.addrs, next), storagePoint(r.plan, j.destination)
	return j.rank.late() && i >= 0 && r.neighbours.last[i].at(now).distance(goal) < r.here(now).distance(goal)-sidestep*r.plan.Range
}

func (r *Router) nextHop(now roster.Time, j *job) (transceiver.Addr, bool) {
	here, goal, storage := r.here(now), storagePoint(r.plan, j.destination), transceiver.OfStorage(j.destination)
	left := here.distance(goal)
	within := left
	if reach := r.reach(); reach < left && left <= r.plan.Range && j.tries == 0 && j.header.Attempt == 0 {
		// Two good hops come before one poor one, except for a resend: the relay may be what lost it.
		if next, ok := r.choose(now, j, here, goal, left-shortHop*reach); ok {
			return next, true
		}
	}
	if left <= r.plan.Range {
		if !slices.Contains(j.tried[:j.tries], storage) {
			return storage, true
		}
		// The link may be fading or the node down. One other relay finds out.
		within = r.plan.Range * lastHop
		j.leaveLane()
	} else if next, ok := r.choose(now, j, here, goal, within); ok || j.waits == 0 && !r.schedule.Sleeps() {
		// Where answers to a solicitation are quick, they come before a sidestep.
		return next, ok
	} else {
		r.solicit(now, j.destination)
		within += r.plan.Range * sidestep
	}
	if j.parcel.Missed && !j.stepped {
		return 0, false
	}
	next, ok := r.choose(now, j, here, goal, within)
	if ok {
		j.parcel.Missed, j.stepped = true, true
	}
	return next, ok
}

// jobOf returns the index of the job that waits to hear of a frame, or -1.
func (r *Router) jobOf(f transceiver.Frame) int {
	for i := range r.jobs {
		j := &r.jobs[i]
		if j.unsent > 0 && j.tried[j.tries-1] == f.To && slices.ContainsFunc(j.frames, func(payload []byte) bool { return bytes.Equal(payload, f.Payload) }) {
			return i
		}
	}
	return -1
}

func (r *Router) sentReport(now roster.Time, f transceiver.Frame, acknowledged bool) {
	i := r.jobOf(f)
	if i < 0 {
		return
	}
	j := &r.jobs[i]
	j.failed = j.failed || !acknowledged
	j.unsent--
	if j.unsent > 0 {
		return
	}
	if j.failed {
		r.faded.add(now, f.To)
		if r.forward(now, j) {
			return
		}
	} else {
		if p := r.paths.find(j.report, j.from); p != nil {
			p.to = f.To
		}
		r.owner.Handed(now, &j.header, f.To, j.parcel.Holder == 0)
	}
	r.jobs = slices.Delete(r.jobs, i, i+1)
}

// RoundTrip returns the usual time on the radio of a report from here and its receipt.
func (r *Router) RoundTrip(now roster.Time, h *report.Header, holder uint8) time.Duration {
	reach := r.reach()
	hops := r.here(now).distance(storagePoint(r.plan, r.Destination(h, holder))) / (transceiver.HopGain * reach)
	// A fringe also leaves each hop fewer relays to choose from, and more retries.
	hops *= r.plan.Range / reach
	// Each way waits half an interval and sometimes retries, except that an
	// urgent report picks a relay that wakes soon.
	intervals := 1.2
	if r.urgent(h) {
		intervals = 0.8
	}
	return time.Duration(hops * (float64(transceiver.HopTime+2*r.schedule.FollowUpTime()) + intervals*float64(r.schedule.WakeTime())))
}
