package control

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/instrument"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/posts"
	"example.com/levee/internal/shard/view"
)

// Post files at most posts.MostInBatch readings of an owned subregion's instruments. It
// calls confirmed once they are on two disks, and says whether one of those is a storage node's.
func (n *Node) Post(now roster.Time, subregion int, runs []instrument.Run, confirmed func(stored bool)) {
	n.lock(now)
	defer n.mu.Unlock()
	n.posts.File(n.layout.view.Subregion(subregion), runs, confirmed)
}

// ImportPosts is Post for sifted readings of a lost network, which it counts in a reply. It returns the posts that the holders must then have.
func (n *Node) ImportPosts(now roster.Time, subregion int, runs []instrument.Run, reply *api.Imported) signedlog.Vector {
	n.lock(now)
	defer n.mu.Unlock()
	sub := n.layout.view.Subregion(subregion)
	n.posts.Import(sub, runs, reply)
	return posts.BulkTips(sub)
}

// HoldersHavePosts reports whether all the storage nodes of an owned subregion are up, and have some posts.
func (n *Node) HoldersHavePosts(now roster.Time, subregion int, tips signedlog.Vector) bool {
	n.lock(now)
	defer n.mu.Unlock()
	return posts.HeldByAll(n.layout.view.Subregion(subregion), tips)
}

// Posted returns the readings of an owned subregion's instruments. It needs no lock.
func (n *Node) Posted(subregion int) instrument.Table {
	return instrument.Table{Disk: n.Disk, Subregion: subregion}
}

// BeginLookAtPosts is BeginLook for an answer about instruments.
func (n *Node) BeginLookAtPosts(wall roster.Time) *Look {
	l := n.BeginLook(wall)
	l.forPosts = true
	return l
}

// PostsInDoubt returns those of some owned subregions whose table may lack a post that was confirmed before the look.
// It must be called before the tables are read. Only a look at posts vouches for any.
func (l *Look) PostsInDoubt(subregions []int) []int {
	if !l.forPosts {
		return subregions
	}
	n, doubted := l.node, l.RecordsInDoubt(subregions)
	n.mu.Lock()
	defer n.mu.Unlock()
	// This comes second, since a horizon can make a log seem whole. It has then named its packs.
	return slices.DeleteFunc(slices.Clone(subregions), func(s int) bool {
		return !slices.Contains(doubted, s) && !posts.LacksPacks(n.layout.view.Subregion(s))
	})
}

// For package posts.

func (h host) TakeHorizon(signed codec.Signed)     { h.n.history.TakeHorizon(signed) }
func (h host) HasRecords(sub *view.Subregion) bool { return h.n.comparer.whole(h.own(sub)) }
