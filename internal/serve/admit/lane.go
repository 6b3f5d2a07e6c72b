package admit

// lane is a priority. A lane gets what those before it leave, and always a little, so that no client can shut another out.
type lane int

// A round serves all of a stream's readers and cannot be repeated elsewhere, so it goes before the queries of its own rank.
const (
	dutyRounds lane = iota
	dutyQueries
	otherRounds
	otherQueries
	// longWork is the rest of answers that have begun. None of it is refused, so its backlog must be no query's.
	longWork
	lanes
)

func (c Client) lane() lane {
	switch {
	case c.Duty && c.Round:
		return dutyRounds
	case c.Duty:
		return dutyQueries
	case c.Round:
		return otherRounds
	case c.Essential:
		return longWork
	}
	return otherQueries
}

func (l lane) onDuty() bool { return l <= dutyQueries }
