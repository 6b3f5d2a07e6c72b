package oldrules

import "example.com/levee/internal/node/ledger"

var version2 = ledger.Overrides{AnyDate: true, AnyTerritory: true, WithheldByKM: true, FirstStands: true}

// Version2 has an empty ledger answer as it did for a proof of version 2.
func Version2(l *ledger.Ledger) { l.Override(version2) }
