package catchup

// Offers counts the heartbeats for which a peer has lacked something.
type Offers int

// Due takes a heartbeat, and reports whether to make an offer. After the first few they go less often:
// the peer fetches on by itself, and they take from the link that brings its backlog.
func (o *Offers) Due(lacks bool) bool {
	const prompt, thenEvery = 8, 4
	if *o++; !lacks {
		*o = 0
	}
	return lacks && (*o <= prompt || *o%thenEvery == 0)
}
