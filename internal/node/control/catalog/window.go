package catalog

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
)

// window is the tasks under way on one link. They run side by side, or each step
// would cost a round trip. The link paces what they send.
type window struct{ jobs []*job }

// piece is the bytes that one request may move.
const piece = 16 << 10

// job is a task and its request.
type job struct {
	task task
	// item is nil for a listing.
	item *item
	// yields is set for a fetch of evidence.
	yields bool
	// serial is 0 while the request waits to be sent.
	serial uint64
	sentAt roster.Time
}

func (w *window) full() bool { return len(w.jobs) >= segment.MaxAtOnce }

// halfFull ends what can wait, so that there is always room for a new segment.
func (w *window) halfFull() bool { return 2*len(w.jobs) >= segment.MaxAtOnce }

// busyWith reports whether a task is about this item, or for nil, whether one is a listing.
func (w *window) busyWith(it *item) bool {
	return slices.ContainsFunc(w.jobs, func(j *job) bool { return j.item == it })
}

// find returns the job whose request has this serial, or nil.
func (w *window) find(serial uint64) *job {
	if i := slices.IndexFunc(w.jobs, func(j *job) bool { return j.serial == serial }); i >= 0 {
		return w.jobs[i]
	}
	return nil
}

// waiting returns the first job, of those that yield or of the others, whose request waits to be sent, or nil.
func (w *window) waiting(yields bool) *job {
	if i := slices.IndexFunc(w.jobs, func(j *job) bool { return j.serial == 0 && j.yields == yields }); i >= 0 {
		return w.jobs[i]
	}
	return nil
}

func (w *window) overdue(now roster.Time, patience time.Duration) bool {
	return slices.ContainsFunc(w.jobs, func(j *job) bool { return j.serial != 0 && now.Sub(j.sentAt) > patience })
}

// send returns a job's next request.
func (w *window) send(now roster.Time, j *job, serial uint64) *segment.Request {
	q := j.task.request(piece)
	q.Serial, j.serial, j.sentAt = serial, serial, now
	return q
}

// take gives a job its reply.
func (w *window) take(now roster.Time, j *job, reply *segment.Reply) {
	j.serial = 0
	j.task = j.task.take(now, reply)
	w.jobs = slices.DeleteFunc(w.jobs, func(j *job) bool { return j.task == nil })
}
