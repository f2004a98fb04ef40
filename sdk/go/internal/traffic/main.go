// Traffic puts the Go client under the load of bench/workloads/slow-link.toml, for `python3 -m bench.compare drill
// slow-link` and `failover`. It prints a line when the load starts, and at the end how long small operations waited
// from their intended starts.
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
)

const bucket, clients = "go-traffic", 4

type class struct {
	name      string
	size      int
	perSecond time.Duration // for each client
	puts      bool
}

var classes = []class{
	{"small-get", 16 << 10, 100, false},
	{"small-put", 16 << 10, 30, true},
	{"bulk-get", 1 << 20, 8, false},
	{"bulk-put", 1 << 20, 2, true},
}

type report struct {
	mu            sync.Mutex
	WaitsMs       map[string][]int64 `json:"waits_ms"`
	WorstMs       map[int64]int64    `json:"worst_ms"` // of the small operations that were due in each Unix second
	Errors, Wrong int
}

func main() {
	duration := flag.Duration("duration", 15*time.Second, "how long operations are started for")
	flag.Parse()
	ctx, cancel := context.WithTimeout(context.Background(), *duration+30*time.Second)
	defer cancel()
	body, first := make([]byte, 1<<20), open()
	rand.Read(body)
	if _, err := first.CreateBucket(ctx, bucket, nil); err != nil && !errors.Is(err, keelhaul.ErrBucketExists) {
		log.Fatal(err)
	}
	for _, c := range classes {
		if _, err := first.PutBytes(ctx, bucket, c.name, body[:c.size], nil); err != nil {
			log.Fatal(err)
		}
	}
	first.Close()

	fmt.Println("started")
	var running sync.WaitGroup
	result, start := &report{WaitsMs: map[string][]int64{}, WorstMs: map[int64]int64{}}, time.Now()
	for range clients {
		client := open()
		for _, c := range classes {
			running.Go(func() {
				for at := start; at.Sub(start) < *duration; at = at.Add(time.Second / c.perSecond) {
					time.Sleep(time.Until(at))
					intended := at
					running.Go(func() { c.run(ctx, client, body[:c.size], intended, result) })
				}
			})
		}
	}
	running.Wait()
	for _, waits := range result.WaitsMs {
		slices.Sort(waits)
	}
	if err := json.NewEncoder(os.Stdout).Encode(result); err != nil {
		log.Fatal(err)
	}
}

func open() *keelhaul.Client {
	client, err := keelhaul.Open("")
	if err != nil {
		log.Fatal(err)
	}
	return client
}

func (c class) run(ctx context.Context, client *keelhaul.Client, body []byte, intended time.Time, result *report) {
	got, err := body, error(nil)
	if c.puts {
		_, err = client.PutBytes(ctx, bucket, rand.Text(), body, nil)
	} else {
		got, _, err = client.GetBytes(ctx, bucket, c.name, nil)
	}
	result.mu.Lock()
	defer result.mu.Unlock()
	waitMs := time.Since(intended).Milliseconds()
	result.WaitsMs[c.name] = append(result.WaitsMs[c.name], waitMs)
	if strings.HasPrefix(c.name, "small") {
		result.WorstMs[intended.Unix()] = max(result.WorstMs[intended.Unix()], waitMs)
	}
	if err != nil {
		result.Errors++
	} else if !bytes.Equal(got, body) {
		result.Wrong++
	}
}
