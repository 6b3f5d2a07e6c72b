package catalog

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
)

const (
	// requestCost stands for the headers and small fields of a request and its reply.
	requestCost = 200
	// leastPiece about fills a packet.
	leastPiece = 1280
)

// window is the tasks under way on one link. They run side by side, or each step
// would cost a round trip. Together they move one portion at a time, since they
// share the link with probes.
type window struct {
	jobs    []*job
	portion catchup.Portion
	// sizedAt is when the portion last learnt from a reply. Those to earlier requests would only teach it the same.
	sizedAt roster.Time
	// alone is set if the last search for another task found none.
	alone bool
}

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
	// bytes is about what the request moves, and load that with all that were out before it.
	bytes, load int
}

func (w *window) load() (bytes int) {
	for _, j := range w.jobs {
		bytes += j.bytes
	}
	return bytes
}

// piece returns the bytes that one request may move. Several small ones keep a link busy with
// a short queue, where one large one would leave it idle for a round trip and then fill it.
func (w *window) piece() int { return max(leastPiece, w.portion.Bytes()/4) }

func (w *window) hasRoom() bool { return w.load()+w.piece()/2 <= w.portion.Bytes() }

// allowance returns the bytes for the next request. A task has one out at a time, so one that is alone gets the whole portion.
func (w *window) allowance() int {
	if w.alone && len(w.jobs) == 1 {
		return w.portion.Bytes()
	}
	return w.piece()
}

func (w *window) full() bool { return len(w.jobs) >= segment.MaxAtOnce }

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
	q := j.task.request(w.allowance())
	q.Serial, j.serial, j.sentAt, j.bytes = serial, serial, now, requestCost+len(q.List)*idSize
	switch {
	case q.Put != nil:
		j.bytes += len(q.Put.Bytes)
	case q.Get != nil:
		j.bytes += q.Get.Size
	}
	j.load = w.load()
	return q
}

// take gives a job its reply.
func (w *window) take(now roster.Time, j *job, reply *segment.Reply) {
	_, synced := j.task.(*check) // its reply waits for the disk, and says little of the link
	if !synced && j.sentAt >= w.sizedAt {
		w.portion.Took(now.Sub(j.sentAt), j.load)
		w.sizedAt = now
	}
	j.serial, j.bytes = 0, 0
	j.task = j.task.take(now, reply)
	w.jobs = slices.DeleteFunc(w.jobs, func(j *job) bool { return j.task == nil })
}
