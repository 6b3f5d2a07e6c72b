package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"
)

// Trouble at its own shard can leave a stream at another's process. Every round then crosses between the two, which costs both
// more than serving it at home. So it goes back once there is room. See journal/surge-at-full-size.md.

// A stream stays away for awayStay and up to as much again, so that a shard's streams do not all return at once.
const awayStay = 15 * time.Second

var errAway = errors.New("a server that is nearer to the stream's subregions has room")

// isAway reports whether a server only passes a stream on to others.
func (f *fleet) isAway(s *server, subregions []int) bool {
	if len(f.gateways) > 0 && f.isWide(subregions) {
		return s.shard != noShard
	}
	return len(subregions) > 0 && !slices.ContainsFunc(subregions, func(n int) bool { return n/f.shardSize == s.shard })
}

// homeIsOnlyBusy reports whether a server would pass a stream back to the one shard that it is about, though that serves this client.
func (f *fleet) homeIsOnlyBusy(s *server, subregions []int) bool {
	home := f.soleShard(subregions)
	return home != noShard && s.shard != home && slices.ContainsFunc(f.servers, func(r *server) bool { return r.shard == home && r.onlyBusy() })
}

// awaitHome calls leave once the first server to try is not away, and has room, unless ctx ends first.
func (f *follower) awaitHome(ctx context.Context, leave func()) {
	for pause := awayStay + rand.N(awayStay); ; pause = recheckEvery {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
		home := f.client.forReading(f.subregions)[0]
		if f.client.fleet.Load().isAway(home, f.subregions) {
			continue
		}
		if since(&home.roomAt) < 3*recheckEvery {
			leave()
			return
		}
		f.client.check(home)
	}
}
