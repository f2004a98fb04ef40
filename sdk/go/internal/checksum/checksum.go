// Package checksum computes the two checksums of O-9. Both use the processor's own instructions
// where there are any.
package checksum

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/minio/crc64nvme"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Block binds data to its place: one body, named by salt, and an offset in it.
func Block(data []byte, salt, offset uint64) uint32 {
	var place [16]byte
	binary.BigEndian.PutUint64(place[:], salt)
	binary.BigEndian.PutUint64(place[8:], offset)
	return crc32.Checksum(data, castagnoli) ^ crc32.Checksum(place[:], castagnoli)
}

// Prefix describes the first bytes of a body. The zero value describes none.
type Prefix struct {
	Size uint64
	Sum  uint64 // CRC-64/NVME
}

// Add returns the prefix that goes on with data.
func (p Prefix) Add(data []byte) Prefix {
	return Prefix{p.Size + uint64(len(data)), crc64nvme.Update(p.Sum, data)}
}
