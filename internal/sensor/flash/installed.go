package flash

import "slices"

var installedMark = [PageData]byte{installedPage}

// Installed reports whether a chip has the mark of MarkInstalled.
func Installed(chip Chip) bool {
	return slices.ContainsFunc(chip.Used(), func(p Page) bool { return chip.Read(p) == installedMark })
}

// MarkInstalled notes on the chip of a spare that it has been put in the field. Its sensor must be off.
func MarkInstalled(chip Chip) {
	if !Installed(chip) && Open(chip).makeRoom(true) {
		chip.Begin(installedMark[:1])
	}
}
