//go:build !unix

package files

// Owner returns zeros, since files have no numbered users here.
func Owner(string) (user, group int) { return 0, 0 }
