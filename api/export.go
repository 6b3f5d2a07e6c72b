package api

// ManifestFile is the name of an export's Manifest in its directory, and PieceFile that of an ExportPiece in its archive.
const ManifestFile, PieceFile = "manifest.json", "piece.json"

// SupersededDir is where an export keeps, each in a folder with its PieceFile, the pieces that were replaced by others that may lack some of their rows.
const SupersededDir = "superseded"

// These are Types of Problem.
const (
	// TooManyProblem says that the request would succeed for a shorter window.
	TooManyProblem = "urn:levee:too-many"
	// TooSoonProblem says that the end of an export's window has yet to pass: by the watermark for readings, and by the clock for records.
	TooSoonProblem = "urn:levee:too-soon"
)

// InstrumentsKind is the Kind of an ExportPiece that has instruments' readings.
const InstrumentsKind = "instruments"

// Manifest lists an export of the window From < time <= To. The Authority has signed each piece, and all else follows from those.
type Manifest struct {
	Version int    `json:"version"`
	Network string `json:"network"`
	From    Time   `json:"from"`
	To      Time   `json:"to"`
	// Subregions is as in a URL.
	Subregions string `json:"subregions"`
	// Label is the worst of the pieces'. It speaks for the whole window.
	Label Label `json:"label"`
	// Unreachable is the subregions whose alarms or actions may be lacking: those that the first piece
	// names, and those whose readings were signed after it.
	Unreachable []int `json:"unreachable,omitempty"`
	// Rows counts those of each table: readings, gaps, labels, alarms and actions, and the first three for instruments.
	Rows map[string]int `json:"rows"`
	// Pieces begins with the one that has the alarms and the operator log.
	Pieces []ExportPiece `json:"pieces"`
}

// ExportPiece is the Authority's word on some Parquet files. It is a stored format.
type ExportPiece struct {
	// Kind is that of the readings. It is empty for the alarms and the operator log.
	Kind       string `json:"kind,omitempty"`
	From       Time   `json:"from"`
	To         Time   `json:"to"`
	Subregions string `json:"subregions"`
	// Label is the worst of the subregions that had begun by To, and empty if none had. Watermark is before To only for instruments that may yet report.
	Label     Label `json:"label,omitempty"`
	Watermark Time  `json:"watermark,omitempty"`
	// Expired is set if the window reaches into data that is no longer kept. It is the time up to which that is so.
	Expired Time `json:"expired,omitempty"`
	Coverage
	// Unjudged is those of Unreachable whose late readings are about to be judged for danger, so that it is worth asking again.
	Unjudged []int `json:"unjudged,omitempty"`
	// Instruments is set on the alarms and the operator log, if the export must have pieces of InstrumentsKind too.
	Instruments bool `json:"instruments,omitempty"`
	// Export is the same in all the pieces of one export, and in no other. Release 0.5.0 wrote none.
	Export  string       `json:"export,omitempty"`
	Files   []ExportFile `json:"files"`
	Network string       `json:"network"`
	Issued  Time         `json:"issued"`
	// Authority is the signer's public key, to tell a wrong key from a forgery.
	Authority []byte `json:"authority"`
	Signature []byte `json:"signature,omitempty"`
}

// ExportFile is a share of one table.
type ExportFile struct {
	Name   string `json:"name"`
	Table  string `json:"table"`
	Rows   int    `json:"rows"`
	Bytes  int64  `json:"bytes"`
	SHA256 string `json:"sha256"`
}
