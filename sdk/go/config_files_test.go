package keelhaul_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
)

func TestAPathThatBeginsWithATildeIsRefused(t *testing.T) {
	for _, fields := range []string{"ca = '~/ca.pem'\ntoken = 't'", "ca = 'ca.pem'\ntoken_file = '~me/token'"} {
		path := filepath.Join(t.TempDir(), "client.toml")
		if err := os.WriteFile(path, []byte("gateways = ['a:1']\n"+fields), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := keelhaul.LoadConfig(path); err == nil || !strings.Contains(err.Error(), "only a shell") {
			t.Errorf("%s: %v", fields, err)
		}
	}
}

func TestNoAuthorityOfABundleIsPassedOver(t *testing.T) {
	config := must(keelhaul.LoadConfig(""))
	one := strings.TrimSpace(string(config.CA))
	for gap, isGood := range map[string]bool{"\n": true, "": false, "\n ": false} {
		config.CA = []byte(one + "\n" + one + gap + one)
		client, err := keelhaul.New(config)
		if err == nil {
			client.Close()
		}
		if (err == nil) != isGood {
			t.Errorf("with %q between two: %v", gap, err)
		}
	}
}
