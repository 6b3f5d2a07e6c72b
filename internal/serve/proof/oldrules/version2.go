package oldrules

import (
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/roster"
)

// Never, as BeyondFrom, has only the two ends of a silence count.
var Never = new(roster.Period(roster.MaxPeriods))

var version2 = ledger.Overrides{AnyDate: true, AnyTerritory: true, WithheldByKM: true, FirstStands: true, BeyondFrom: Never}

// Version2 has an empty ledger answer as it did for a proof of version 2.
func Version2(l *ledger.Ledger) { l.Override(version2) }
