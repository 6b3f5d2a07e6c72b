package fault

import (
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/truth"
)

// Name returns the truth log's word for a fault of a process. The word
// decides whether the checker demands unavailable.
func Name(f scenario.Fault) string {
	switch {
	case f.What != scenario.Cut:
		return string(f.What)
	case f.From == scenario.ControlLinks:
		return truth.CutControl
	case f.From == scenario.BackupLinks:
		return truth.CutBackup
	case f.From == scenario.RadioLink && f.Direction == scenario.Outbound:
		// The node still hears and stores every report; only its receipts are lost.
		return truth.CutReceipts
	case f.From == scenario.RadioLink:
		return truth.CutRadio
	}
	return truth.Cut
}
