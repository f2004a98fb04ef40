//go:build !linux

package keelhaul

import "io/fs"

func wasTouched(_, _ fs.FileInfo) bool { return false }
