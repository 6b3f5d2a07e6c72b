package control

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/audit"
	"example.com/levee/internal/shard/budget"
	"example.com/levee/internal/shard/detect"
	"example.com/levee/internal/shard/history"
	"example.com/levee/internal/shard/office"
	"example.com/levee/internal/shard/posts"
)

// reader takes the batches of the logs into the ledger, and saves how far it has got.
type reader struct {
	plan       *roster.Plan
	disk       disk.Disk
	clock      *timekeeping
	layout     *layout
	ledger     *ledger.Ledger
	startup    *startup
	detector   *detect.Detector
	office     *office.Office
	auditor    *audit.Auditor
	history    *history.History
	revoker    *office.Revoker
	cutter     *cutter
	precaution *precaution
	duty       *duty
	posts      *posts.Desk
	worked     func(budget.Work, *signedlog.Batch)
}

// enter takes a batch that is new to the archive into the ledger, and returns its authentic reports.
func (rd *reader) enter(sub *subregion, b *signedlog.Batch) []ledger.Verified {
	if rd.worked(budget.Entering, b); b.Log.Office {
		rd.cutter.noteBatch(sub, b)
		rd.readRecords(sub, b)
		return nil
	}
	reports := rd.ledger.Verify(b)
	if slices.ContainsFunc(reports, func(t ledger.Verified) bool { return !t.Revoked }) {
		rd.detector.BeginBatch(sub.index, b.Head.Incarnation)
	}
	for _, t := range reports {
		if !t.Revoked {
			rd.detector.Report(rd.clock.Now(), sub.index, t.Report, t.Witnessed, rd.blameable(t))
		}
	}
	rd.enterVerified(sub, reports)
	rd.revoker.NoteRead(sub.view, b)
	rd.precaution.noteBatch(sub)
	return reports
}

// enterOlder is enter for a batch of readings that was skipped.
func (rd *reader) enterOlder(sub *subregion, b *signedlog.Batch) {
	rd.worked(budget.Entering, b)
	reports := rd.ledger.Verify(b)
	rd.followUp(reports, rd.ledger.EnterUntold(reports))
	rd.revoker.NoteRead(sub.view, b)
}

// enterAgain takes in the claims of a revoked sensor that have come to count.
func (rd *reader) enterAgain(sub *subregion, b *signedlog.Batch) {
	rd.enterVerified(sub, rd.ledger.Verify(b))
}

// readProofsAgain marks those of them that were withheld.
func (rd *reader) readProofsAgain(sub *subregion) {
	for b := range sub.office.Since(rd.posts.PassOver(sub.view, nil)) {
		for _, r := range office.RecordsOf(b) {
			if r.Proof != nil {
				rd.auditor.Withhold(sub.view, r.Proof, b.Head)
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
			rd.auditor.Reaudit(sub.view, taken)
		}
	}
	rd.followUp(reports, conflicts)
}

// followUp files what some reports that have been entered have brought to light.
func (rd *reader) followUp(reports []ledger.Verified, conflicts []report.Claim) {
	rd.recordVoids(rd.ledger.Voids(reports))
	for _, c := range conflicts {
		rd.auditor.AccuseSensor(c)
	}
}

// recordVoids files the end of each retirement whose sensor has been heard.
func (rd *reader) recordVoids(voids []ledger.Order) {
	for _, o := range voids {
		rd.office.RecordOrder(o)
	}
}

// recordHeardSpares files that each spare which has been heard owes its slots.
func (rd *reader) recordHeardSpares() {
	for _, o := range rd.ledger.HeardSpares() {
		rd.office.RecordOrder(o)
	}
}

// readRecords applies an office batch, whichever replica wrote it.
func (rd *reader) readRecords(sub *subregion, b *signedlog.Batch) {
	if b.Log.Bulk(b.Head.Incarnation) {
		rd.posts.Apply(sub.view, b)
		return
	}
	records := office.RecordsOf(b)
	rd.history.NoteBatch(sub.view, b.Head, records)
	for _, r := range records {
		if r.Event != nil && r.Event.Kind == api.Misbehaviour && r.Event.Step == alarm.Clear && rd.layout.owned.Contains(sub.index) {
			rd.detector.Dismiss(sub.index, r.Event.At)
		}
		if r.Action != nil || r.Order != nil {
			rd.duty.actedAt = rd.clock.Steady()
		}
		if r.Cut != nil {
			rd.cutter.noteCut(sub, b, *r.Cut)
		}
		rd.office.Apply(sub.view, b.Head, r)
		rd.history.Apply(sub.view, b.Head, r)
		if r.Proof != nil {
			rd.auditor.Withhold(sub.view, r.Proof, b.Head)
		}
	}
}
