package checksum

import "testing"

func TestTheVectorsOfO9(t *testing.T) {
	const salt = 0x0123456789abcdef
	digits, p := []byte("123456789"), make([]byte, 16484)
	for i := range p {
		p[i] = byte(i % 251)
	}
	for i, v := range []struct{ got, want uint64 }{
		{uint64(Block(digits, 0, 0)), 0xa1760869},
		{uint64(Block(digits, salt, 0)), 0xd72f6553},
		{uint64(Block(digits, salt, 1<<32)), 0xef3e0aff},
		{uint64(Block(p[:16384], salt, 0)), 0xded552cd},
		{uint64(Block(p[16384:], salt, 16384)), 0x09c3ef1f},
		{Prefix{}.Add(nil).Sum, 0},
		{Prefix{}.Add(digits).Sum, 0xae8b14860a799888},
		{Prefix{}.Add(p[:16384]).Sum, 0x3a4cdfef6ad77029},
		{Prefix{}.Add(p[:16384]).Add(p[16384:]).Sum, 0x692b7c74ceef60fc},
		{Prefix{16384, 0x3a4cdfef6ad77029}.Then(Prefix{}.Add(p[16384:])).Sum, 0x692b7c74ceef60fc},
		{Prefix{}.Then(Prefix{}.Add(digits)).Then(Prefix{}).Sum, 0xae8b14860a799888},
	} {
		if v.got != v.want {
			t.Errorf("vector %d: got %x, want %x", i, v.got, v.want)
		}
	}
}

func BenchmarkBothChecksums(b *testing.B) {
	block, prefix := make([]byte, 16384), Prefix{}
	b.SetBytes(int64(len(block)))
	for b.Loop() {
		Block(block, 1, prefix.Size)
		prefix = prefix.Add(block)
	}
}
