//go:build !unix

package files

// Owner returns zeros, since files have no numbered users here.
func Owner(string) (user, group int) { return 0, 0 }

// SameDisk returns false, since file systems have no numbers here.
func SameDisk(_, _ string) bool { return false }
