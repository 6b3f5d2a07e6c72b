package control

import (
	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/control/detect"
	"example.com/levee/internal/node/ledger"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// reader takes the batches of the logs into the ledger, and saves how far it has got.
type reader struct {
	restoration *restoration
	plan        *roster.Plan
	disk        disk.Disk
	clock       *timekeeping
	layout      *layout
	ledger      *ledger.Ledger
	detector    *detect.Detector
	office      *office
	auditor     *auditor
	history     *history
	revoker     *revoker
	withdrawer  *withdrawer
}

// enter takes a batch that is new to the archive into the ledger, and returns its authentic reports.
func (rd *reader) enter(sub *subregion, b *signedlog.Batch) []ledger.Verified {
	if b.Log.Office {
		rd.readRecords(sub, b)
		return nil
	}
	reports := rd.ledger.Verify(b)
	for _, t := range reports {
		if !t.Revoked {
			rd.detector.Report(rd.clock.Now(), sub.index, t.Report, t.Witnessed, rd.blameable(t))
		}
	}
	rd.enterVerified(sub, reports)
	rd.revoker.noteRead(sub, b)
	return reports
}

// enterAgain takes in the claims of a revoked sensor that have come to count.
func (rd *reader) enterAgain(sub *subregion, b *signedlog.Batch) {
	rd.enterVerified(sub, rd.ledger.Verify(b))
}

// readProofsAgain marks those of them that were withheld.
func (rd *reader) readProofsAgain(sub *subregion) {
	for b := range sub.office.Since(nil) {
		for _, r := range recordsOf(b) {
			if r.Proof != nil {
				rd.auditor.withhold(sub, r.Proof, b.Head)
			}
		}
	}
}

// enterVerified may be given the same again.
func (rd *reader) enterVerified(sub *subregion, reports []ledger.Verified) {
	conflicts := rd.ledger.Enter(reports)
	rd.tellTimes(reports, rd.clock.hearAny)
	for _, t := range reports {
		// An audit goes back no further. Older rows are left to the review, or a backlog would have every audit repeat the last hour.
		if taken := rd.plan.TimeOf(t.Slot); t.HasReading && t.Subregion == sub.index && taken > rd.clock.Date().Add(-ledger.Recent) {
			sub.audit.reaudit(taken)
		}
	}
	rd.recordReturns(reports)
	for _, c := range conflicts {
		rd.auditor.accuseSensor(c)
	}
}

// recordReturns files the end of each retirement whose sensor has been heard.
func (rd *reader) recordReturns(reports []ledger.Verified) { rd.recordVoids(rd.ledger.Voids(reports)) }

func (rd *reader) recordVoids(voids []ledger.Order) {
	for _, o := range voids {
		rd.office.recordOrder(record{Order: &o}, nil)
	}
}

// recordHeardSpares files that each spare which has been heard owes its slots.
func (rd *reader) recordHeardSpares() {
	for _, o := range rd.ledger.HeardSpares() {
		rd.office.recordOrder(record{Order: &o}, nil)
	}
}

// readRecords applies an office batch, whichever replica wrote it.
func (rd *reader) readRecords(sub *subregion, b *signedlog.Batch) {
	for _, r := range recordsOf(b) {
		if r.Event != nil {
			sub.alarms.Add(*r.Event)
			sub.sealing.noteEvent(r.Event, b.Head)
			if r.Event.Kind == api.Misbehaviour && r.Event.Step == alarm.Clear && rd.layout.owned.Contains(sub.index) {
				rd.detector.Dismiss(sub.index, r.Event.At)
			}
		}
		if r.OrderV1 != nil {
			r.Order = new(r.OrderV1.Upgrade(rd.plan, r.Action != nil))
		}
		if r.Order != nil {
			rd.ledger.Obey(*r.Order)
		}
		if r.Action != nil {
			sub.noteAction(*r.Action, r.Order)
		}
		if rd.layout.owned.Contains(sub.index) {
			rd.withdrawer.note(sub, b.Head, r)
		}
		if r.BackedUp != nil {
			rd.restoration.noteBackup(*r.BackedUp)
		}
		if r.Resumed != nil {
			rd.restoration.note(sub, *r.Resumed)
		}
		if r.Segment != nil {
			rd.history.readEntry(*r.Segment)
			if r.Segment.Imported {
				sub.sealing.importRecords = sub.sealing.importRecords.With(b.Head)
			}
		}
		if r.Proof != nil {
			rd.auditor.withhold(sub, r.Proof, b.Head)
		}
	}
}
