package keelhaul_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
	"github.com/keelhaul/keelhaul/sdk/go/internal/testcluster"
)

func TestO73AKeyIsGoodOnlyUnderTheRestoreThatItFollows(t *testing.T) {
	dir, ctx := filepath.Join(t.TempDir(), "cluster"), t.Context()
	run := func(args ...string) { must(testcluster.Run(args...)) }
	catalog := func(verb string) {
		run("catalog", verb, dir+".backup", "--keeper-config", dir+"/nodes/keeper-0/config.toml")
	}
	defer run("cluster", "down", dir)
	run("cluster", "up", dir, "--gateways=1", "--storage=3", "--catalog-shards=1", "--detach")
	catalog("backup")
	run("cluster", "down", dir)
	members := must(filepath.Glob(dir + "/nodes/catalog-*"))
	for _, home := range members {
		must(0, os.RemoveAll(home+"/data"))
		run("catalog", "--config", home+"/config.toml", "--create")
	}
	for _, home := range members {
		run("cluster", "start", dir, filepath.Base(home))
	}
	catalog("restore")
	run("cluster", "up", dir, "--detach")

	client := must(keelhaul.New(must(keelhaul.LoadConfig(dir + "/client.toml"))))
	defer client.Close()
	refusal, _ := errors.AsType[*keelhaul.Error](errorOf(client.PutBytes(ctx, "late", "a", nil, nil)))
	must(client.CreateBucket(ctx, "late", nil))
	key := refusal.Key
	if _, err := client.PutBytes(ctx, "late", "a", nil, &keelhaul.PutOptions{Key: key}); err != nil {
		t.Errorf("a key from after the restore: %v", err)
	}
	key.Origin = 0
	refusal, _ = errors.AsType[*keelhaul.Error](errorOf(client.PutBytes(ctx, "late", "b", nil, &keelhaul.PutOptions{Key: key})))
	if refusal == nil || !errors.Is(refusal.Err, keelhaul.ErrKeyExpired) {
		t.Errorf("a key from before it: %v", refusal)
	}
}
