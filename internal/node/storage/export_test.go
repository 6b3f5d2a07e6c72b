package storage

import "time"

// LongestQueue returns the most overheard reports that wait in one queue.
func (n *Node) LongestQueue() (longest int) {
	for _, c := range n.copies {
		longest = max(longest, len(c.overheard), len(c.latest))
	}
	return longest
}

// Saved returns how much of its write ration the node may save up.
func (n *Node) Saved() time.Duration { return n.ration.Saved }
