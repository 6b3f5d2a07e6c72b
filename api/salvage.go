package api

// Salvage is part of what `levee salvage` has read from the disks of a lost network. Nothing in it is trusted.
// A salvage file is a gzip of these, one a line: the first has the revisions, and each other some batches, segments or posts.
type Salvage struct {
	// Practice says that the disks are those of a copy for practice.
	Practice  bool             `json:"practice,omitempty"`
	Revisions []SignedRevision `json:"revisions,omitempty"`
	// Batches have each chain's newest first.
	Batches  [][]byte `json:"batches,omitempty"`
	Segments [][]byte `json:"segments,omitempty"`
	// Posts are the batches that have instruments' readings.
	Posts [][]byte `json:"posts,omitempty"`
	// Onward is the one in the reply to the part before.
	Onward []byte `json:"onward,omitempty"`
}

// Imported is what has become of a Salvage.
type Imported struct {
	// Pending has the subregions whose storage nodes have yet to prove that they hold the new readings. Send the same again until there are none.
	Pending []int `json:"pending,omitempty"`
	// New counts the sensors' readings that the network lacked, and Known those that it had.
	New   int `json:"new"`
	Known int `json:"known"`
	// Left has the genuine readings that cannot be taken.
	Left []LeftReading `json:"left,omitempty"`
	// Posts has the same for instruments' readings.
	Posts ImportedPosts `json:"posts,omitzero"`
	// Refused counts the reports, batches, segments and posts that are not genuine.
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

// ImportedPosts is what has become of the instruments' readings in a Salvage.
type ImportedPosts struct {
	New   int `json:"new"`
	Known int `json:"known"`
	// Left has the genuine readings that cannot be taken.
	Left []LeftPost `json:"left,omitempty"`
	// Undeclared has the lost network's declarations, where some of the readings show only under those.
	Undeclared []Instrument `json:"undeclared,omitempty"`
}

// LeftPost is an instrument's genuine reading that an import cannot take.
type LeftPost struct {
	Instrument string `json:"instrument"`
	Time       Time   `json:"time"`
	// Value is nil if the instrument measured nothing.
	Value  *float64 `json:"value,omitempty"`
	Unit   string   `json:"unit"`
	Reason string   `json:"reason"`
}
