package storage

// LongestQueue returns the most overheard reports that wait in one queue.
func (n *Node) LongestQueue() (longest int) {
	for _, c := range n.copies {
		longest = max(longest, len(c.overheard), len(c.latest))
	}
	return longest
}
