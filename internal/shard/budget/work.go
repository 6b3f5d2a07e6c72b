package budget

// Work is a kind of work on a batch, which a simulator cannot tell from the messages alone.
type Work uint8

const (
	// Checking is that of a batch's signature and its reports' tags.
	Checking Work = iota
	// Entering takes its reports into the ledger.
	Entering
)
