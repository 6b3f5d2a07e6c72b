//go:build unix

package files

import "syscall"

// Owner returns a file's user and group, or root's if it cannot be found.
func Owner(path string) (user, group int) {
	var stat syscall.Stat_t
	_ = syscall.Stat(path, &stat)
	return int(stat.Uid), int(stat.Gid)
}

// SameDisk reports whether two files are on one file system.
func SameDisk(first, second string) bool {
	var a, b syscall.Stat_t
	return syscall.Stat(first, &a) == nil && syscall.Stat(second, &b) == nil && a.Dev == b.Dev
}
