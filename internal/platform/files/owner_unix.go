//go:build unix

package files

import "syscall"

// Owner returns a file's user and group, or root's if it cannot be found.
func Owner(path string) (user, group int) {
	var stat syscall.Stat_t
	_ = syscall.Stat(path, &stat)
	return int(stat.Uid), int(stat.Gid)
}
