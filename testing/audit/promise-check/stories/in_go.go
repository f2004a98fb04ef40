// Uses the Go library in the bucket that it is given. Each line of its output has a promise,
// what was tried, what came of it, and what is right.
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"log"
	"os"
	"strings"
	"time"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
)

var (
	ctx    = context.Background()
	bucket = os.Args[1]
	client = must(keelhaul.Open(""))
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return value
}

func expect(promise int, what string, found, right any) {
	must(0, json.NewEncoder(os.Stdout).Encode([]any{[]int{promise}, what, found, right}))
}

func read(name string) string {
	data, _, err := client.GetBytes(ctx, bucket, name, nil)
	return string(must(data, err))
}

func begin(ctx context.Context, name, text string, options *keelhaul.PutOptions) *keelhaul.Writer {
	writer := client.Create(ctx, bucket, name, options)
	must(io.WriteString(writer, text))
	return writer
}

func endWriters() {
	saved := begin(ctx, "a", "saved", nil)
	must(0, saved.Close())
	saved.Abort()
	expect(390, "an Abort after Close", read("a"), "saved")
	brief, cancel := context.WithCancel(ctx)
	aborted, cancelled := begin(ctx, "a", "aborted", nil), begin(brief, "a", "cancelled", nil)
	aborted.Abort()
	cancel()
	expect(390, "a Close after the end fails", aborted.Close() != nil && cancelled.Close() != nil, true)
	expect(390, "the object after those", read("a"), "saved")
	size := int64(6)
	_, err := client.Put(ctx, bucket, "a", io.MultiReader(strings.NewReader("short")), &keelhaul.PutOptions{Size: &size})
	expect(392, "a pipe that ends early", []any{err != nil, read("a")}, []any{true, "saved"})
	var refusal *keelhaul.Error
	_, refused := client.PutBytes(ctx, bucket, "a", nil, &keelhaul.PutOptions{If: keelhaul.IfAbsent()})
	expect(391, "an error has its key", errors.As(refused, &refusal) && refusal.Key.ID != "", true)
	for _, err := range []error{err, refused, aborted.Close(), cancelled.Close()} {
		kinds := []bool{errors.Is(err, keelhaul.ErrFailed), errors.Is(err, keelhaul.ErrOutcomeUnknown)}
		expect(391, "a definite failure's kinds", kinds, []bool{true, false})
	}
}

func putInParallel() {
	data, options := make([]byte, 40<<20), &keelhaul.PutOptions{Key: keelhaul.Key{ID: "once"}}
	must(rand.Read(data))
	put := func() (keelhaul.ObjectInfo, error) {
		return client.PutParallel(ctx, bucket, "large", bytes.NewReader(data), int64(len(data)), options)
	}
	first := must(put())
	expect(393, "a parallel put is whole", read("large") == string(data), true)
	must(client.PutBytes(ctx, bucket, "large", []byte("later"), nil))
	expect(393, "its repeat", []any{must(put()).Version, len(read("large"))}, []any{first.Version, 5})
	data[len(data)/2]++
	_, err := put()
	expect(393, "its key with other bytes is refused", errors.Is(err, keelhaul.ErrKeyReused), true)
}

func joinParts() {
	var parts []keelhaul.Part
	upload := must(client.CreateMultipart(ctx, bucket, "film", nil))
	for index, text := range []string{"1", "2", "3"} {
		parts = append(parts, must(upload.PutPart(ctx, index+1, strings.NewReader(text), nil)))
	}
	_, err := upload.Finish(ctx, 2, nil)
	expect(394, "a Finish that leaves a part out is refused", errors.Is(err, keelhaul.ErrPartMismatch), true)
	must(upload.Complete(ctx, []keelhaul.Part{parts[0], parts[2]}, nil))
	expect(394, "a Complete of two parts", read("film"), "13")
}

func follow() {
	for name, right := range map[string]error{"saved": nil, "aborted": keelhaul.ErrUploadAborted} {
		writer := begin(ctx, name, "news", &keelhaul.PutOptions{Live: true})
		follower := must(client.Follow(ctx, bucket, name, &keelhaul.FollowOptions{Wait: 20 * time.Second}))
		must(io.ReadFull(follower, make([]byte, 4)))
		if right != nil {
			writer.Abort()
		} else {
			must(0, writer.Close())
		}
		_, err := io.ReadAll(follower)
		expect(395, "a follow ends rightly if its upload is "+name, errors.Is(err, right), true)
	}
}

func main() {
	defer client.Close()
	endWriters()
	putInParallel()
	joinParts()
	follow()
}
