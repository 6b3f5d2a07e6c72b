package stream

import (
	"context"

	"example.com/levee/internal/serve/admit"
)

// Reader is one stream's place at a feed.
type Reader struct {
	feed   *feed
	client admit.Client
	place  place
	// opening gets the first events.
	opening chan *Opening
	// hasRoom is set by takeRoom.
	hasRoom bool
	// next is the first chunk that Begin has not sent. It is nil if the reader has gone.
	next *chunk
}

// Deliver writes the events after those of Begin, until the feed ends, allowed says no, or the reader has gone or fallen behind.
func (r *Reader) Deliver(conn Outlet, allowed func() bool) {
	first := r.next
	r.next = nil // a chunk keeps every later one in memory
	r.feed.chunks.deliver(conn, first, &r.place, allowed)
}

// Leave gives up a reader's place. A feed ends with its last reader.
func (r *Reader) Leave() {
	r.leaveRoom()
	f, fs := r.feed, r.feed.feeds
	fs.mu.Lock()
	defer fs.mu.Unlock()
	f.readers--
	fs.places.free(r.client)
	if f.readers == 0 {
		fs.end(f, context.Canceled)
	}
}
