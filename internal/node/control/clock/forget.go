package clock

// Forget takes back the opinion of a storage node that has stopped answering. It says nothing of
// what the wall clock has done since, and in an outage such opinions would outvote the fresh ones.
func (k *Keeper) Forget(node int) {
	k.votes[k.storage[node].verdict]--
	k.votes[Unchecked]++
	k.storage[node] = opinion{}
}
