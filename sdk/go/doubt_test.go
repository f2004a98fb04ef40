package keelhaul

import (
	"cmp"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
)

func TestO14TheSharedOutcomes(t *testing.T) {
	var table struct {
		Codes map[string]Code
		Cases []struct {
			Why               string
			Requests, Endings []string
			Locked            bool
			FoundNothing      bool `json:"found_nothing"`
			Generation        *uint64
			UnknownWith       []string `json:"unknown_with"`
			Settles           bool
		}
	}
	text, err := os.ReadFile("../../docs/spec/vectors/outcomes.json")
	if err := cmp.Or(err, json.Unmarshal(text, &table)); err != nil || len(table.Cases) == 0 {
		t.Fatal("no cases: ", err)
	}
	requests := map[string]*pb.Request{
		"put":           {Operation: &pb.Request_Put{Put: &pb.Put{}}},
		"put again":     {Operation: &pb.Request_Put{Put: &pb.Put{}}},
		"part":          {Operation: &pb.Request_Put{Put: &pb.Put{Part: &pb.PartId{}}}},
		"delete":        {Operation: &pb.Request_Delete{Delete: &pb.Delete{}}},
		"copy":          {Operation: &pb.Request_Copy{Copy: &pb.Copy{}}},
		"set":           {Operation: &pb.Request_Set{Set: &pb.Set{}}},
		"complete":      {Operation: &pb.Request_CompleteMultipart{CompleteMultipart: &pb.CompleteMultipart{}}},
		"abort":         {Operation: &pb.Request_AbortMultipart{AbortMultipart: &pb.AbortMultipart{}}},
		"create bucket": {Operation: &pb.Request_CreateBucket{CreateBucket: &pb.CreateBucket{}}},
		"delete bucket": {Operation: &pb.Request_DeleteBucket{DeleteBucket: &pb.DeleteBucket{}}},
	}
	keys := map[string]*pb.IdempotencyKey{"new": {}, "repeated": {Id: []byte("k"), IssuedMs: 1}, "chosen": {Id: []byte("k")}}
	for _, c := range table.Cases {
		for _, ending := range c.Endings {
			err := map[string]error{"lost": errors.New("lost"), "impossible": impossible{ErrInvalid}}[ending]
			if err == nil {
				err = &verdict{code: table.Codes[ending], foundNothing: c.FoundNothing, locked: c.Locked, generation: c.Generation}
			}
			for _, request := range c.Requests {
				for kind, key := range keys {
					for inDoubt := range 2 {
						o := (&operation{request: requests[request]}).writing(key)
						o.doubt.attempts, o.doubt.bodyMayChange = inDoubt, request == "put again"
						isUnknown := slices.Contains(c.UnknownWith, kind) || (inDoubt > 0 && !c.Settles)
						if errors.Is(o.fail(err), ErrOutcomeUnknown) != isUnknown {
							t.Errorf("%s, %s, %s key, %d in doubt: %s", request, ending, kind, inDoubt, c.Why)
						}
					}
				}
			}
		}
	}
}
