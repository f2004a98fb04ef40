package keelhaul_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
	"github.com/keelhaul/keelhaul/sdk/go/internal/testcluster"
)

func TestAFreshTokenInTheFileNeedsNoRestart(t *testing.T) {
	s, file := newStore(t), filepath.Join(t.TempDir(), "token")
	issue := func() {
		token := must(testcluster.Run("token", cluster.Dir, "--grant=all:*"))
		if err := os.WriteFile(file, token, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	issue()
	encoder := s.with(func(c *keelhaul.Config) { c.Token, c.TokenFile = "", file })
	encoder.put("a", []byte("frames"))

	old := string(must(os.ReadFile(file)))
	witness := s.with(func(c *keelhaul.Config) { c.Token = strings.TrimSpace(old) })
	witness.put("b", nil)
	issue()
	must(testcluster.Run("admin", "--config", filepath.Join(cluster.Dir, "client.toml"), "revoke", strings.TrimSpace(old)))
	for !errors.Is(errorOf(witness.Stat(t.Context(), s.bucket, "b", nil)), keelhaul.ErrUnauthenticated) {
		encoder.expect("a", []byte("frames"))
	}
	encoder.expect("a", []byte("frames"))
}
