package api

// Salvage is part of what `levee salvage` has read from the disks of a lost network. Nothing in it is trusted.
// A salvage file is a gzip of these, one a line: the first has the revisions, and each other some batches or segments.
type Salvage struct {
	// Practice says that the disks are those of a copy for practice.
	Practice  bool             `json:"practice,omitempty"`
	Revisions []SignedRevision `json:"revisions,omitempty"`
	// Batches have each chain's newest first.
	Batches  [][]byte `json:"batches,omitempty"`
	Segments [][]byte `json:"segments,omitempty"`
	// Onward is the one in the reply to the part before.
	Onward []byte `json:"onward,omitempty"`
}

// Imported is what has become of a Salvage.
type Imported struct {
	// Pending has the subregions whose storage nodes have yet to prove that they hold the new readings. Send the same again until there are none.
	Pending []int `json:"pending,omitempty"`
	// New counts the readings that the network lacked, and Known those that it had.
	New   int `json:"new"`
	Known int `json:"known"`
	// Left has the genuine readings that cannot be taken.
	Left []LeftReading `json:"left,omitempty"`
	// Refused counts the reports, batches and segments that are not genuine.
	Refused int `json:"refused"`
	// Unrepeated has the lost network's changes that this one has not made.
	Unrepeated []Action `json:"unrepeated,omitempty"`
	// Onward says which batches lead to a sensor's revocation.
	Onward []byte `json:"onward,omitempty"`
}

// LeftReading is a genuine reading that an import cannot take.
type LeftReading struct {
	Reading
	Kind   string `json:"kind"`
	Reason string `json:"reason"`
}
