//go:build !defects

package member

const oldDiskVotes = false
