package keelhaul

import (
	"io/fs"
	"syscall"
)

// wasTouched goes by the time of the inode's last change, which no program can set back. Gaining or
// losing a name moves that too, and changes no byte.
func wasTouched(before, now fs.FileInfo) bool {
	a, hasBefore := before.Sys().(*syscall.Stat_t)
	b, hasNow := now.Sys().(*syscall.Stat_t)
	return hasBefore && hasNow && a.Ctim != b.Ctim && a.Nlink == b.Nlink
}
