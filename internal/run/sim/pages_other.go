//go:build !linux

package sim

// PreferHugePages does nothing on this system.
func PreferHugePages() {}
