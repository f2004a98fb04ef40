// Command benchdriver times calls of the Go client. bench/compare/interfaces.py describes its job.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"sync"
	"sync/atomic"
	"time"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
)

type job struct {
	Call, Bucket, Prefix, Data            string
	Size, Stride, Streams, Objects, Calls int
}

var errWrong = errors.New("wrong bytes")

// expected is a writer that takes only these bytes.
type expected []byte

func (e *expected) Write(p []byte) (int, error) {
	if !bytes.HasPrefix(*e, p) {
		return 0, errWrong
	}
	*e = (*e)[len(p):]
	return len(p), nil
}

func main() {
	var j job
	must(0, json.Unmarshal([]byte(os.Args[1]), &j))
	ctx, data, client := context.Background(), must(os.ReadFile(j.Data)), must(keelhaul.Open(""))
	must(client.Status(ctx))
	time.Sleep(200 * time.Millisecond)

	var begun atomic.Int64
	var streams sync.WaitGroup
	start := time.Now()
	for range j.Streams {
		streams.Go(func() {
			for n := int(begun.Add(1)); n <= j.Calls; n = int(begun.Add(1)) {
				object := n % j.Objects
				j.call(ctx, client, fmt.Sprintf("%s/%d", j.Prefix, object), data[object*j.Stride:][:j.Size])
			}
		})
	}
	streams.Wait()
	fmt.Println(time.Since(start).Seconds())
}

func (j job) call(ctx context.Context, client *keelhaul.Client, name string, body expected) {
	switch j.Call {
	case "put":
		must(client.PutBytes(ctx, j.Bucket, name, body, nil))
		return
	case "get":
		got, _, err := client.GetBytes(ctx, j.Bucket, name, nil)
		must(body.Write(must(got, err)))
	case "read":
		reader := must(client.Get(ctx, j.Bucket, name, nil))
		defer reader.Close()
		must(io.Copy(&body, reader))
	}
	if len(body) > 0 {
		log.Fatal(errWrong)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
