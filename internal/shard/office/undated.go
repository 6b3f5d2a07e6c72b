package office

import "example.com/levee/internal/platform/disk"

// ForgetBackup returns the change that has a restored store dated by its sensors, and not by its last backup.
func ForgetBackup() disk.Change { return disk.Delete(backupKey) }
