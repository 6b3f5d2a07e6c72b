package availability

import "example.com/levee/internal/proto/roster"

// Doubt is the times of the readings that an alarm covers, both ends included. Proofs store it.
type Doubt struct {
	Cause        string
	Since, Until roster.Time
	Reason       string
}
