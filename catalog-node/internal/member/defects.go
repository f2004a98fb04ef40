//go:build defects

package member

import "os"

// oldDiskVotes is a planted defect, there to show that the fault tests can fail.
var oldDiskVotes = os.Getenv("KEELHAUL_DEFECT") == "old-disk-votes"
