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

// Write adds data in place.
func (p *Prefix) Write(data []byte) (int, error) {
	*p = p.Add(data)
	return len(data), nil
}

// Then is Add for bytes of which only the size and the checksum are at hand (O-65).
func (p Prefix) Then(next Prefix) Prefix {
	sum, power := p.Sum, uint64(one>>8) // x^8 moves a checksum past one byte
	for bytes := next.Size; bytes > 0; bytes >>= 1 {
		if bytes&1 != 0 {
			sum = multiply(sum, power)
		}
		power = multiply(power, power)
	}
	return Prefix{p.Size + next.Size, sum ^ next.Sum}
}

// one is the polynomial 1. The CRC is reflected, so higher powers of x are lower bits.
const one = 1 << 63

// multiply works modulo the CRC's polynomial.
func multiply(a, b uint64) (product uint64) {
	for ; a != 0; a <<= 1 {
		if a&one != 0 {
			product ^= b
		}
		b = b>>1 ^ (b&1)*crc64nvme.NVME
	}
	return product
}
